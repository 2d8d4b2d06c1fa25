# One user of a shared host could stall everybody's appends and locks

Bug: sclient6
Found by: a tester of the clients

**How it showed.** `rmdir .ahead-inodes/NUMBER`, with a number in a volume that does not exist, made every other user's `>>` and `flock` wait.

**Cause.** The client waited for that volume as in an outage, and the kernel held the folder's lock meanwhile. The daemon makes its own calls on the mount through the
same folder, in order to tell the kernel of sizes, drop pages and hold up `syncfs`.

**Fix.** The daemon has a folder of its own for that, with a random name. And a server now says if its table has no such volume, whereupon a look-up by number gives `ESTALE`.

While a real volume is down, a wait for one of its numbers can still hold up other users' jobs when they open a file by number. So can a wait for a name hold up
the others who use that folder: the kernel has one lock for each.

**Cost.** None.

**Test.** The last two of `tests/system/shared_host/test_shared_host_kernel.py`.
