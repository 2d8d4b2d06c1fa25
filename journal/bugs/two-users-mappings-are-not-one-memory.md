# Two users' mappings of one file are not the same memory

Bug: host5
Found by: the author of the fix for hostb4

**How it showed.** Alice stores to a shared mapping on a shared host, and Bob's mapping still shows the old byte. Unless he hands over by a
lock on the mount or she calls `msync`, he works from that, and a store of that same old value is not saved. This is what is left of
[hostb4](two-users-stores-to-one-page.md).

**Cause.** Since s16 each user has pages of their own.

**At first.** None. Common pages are s16 itself, since the kernel cannot take a mapping away from a user who is shut out. Untried: letting only one
user's inode have a page at a time, by dropping it from the others at each fault. Each would take a round trip, two faults at once would wait
for each other's page locks, and a futex in the page would still wake nobody of the other user's.

**In the kernel's source.** Pages belong to one inode, and a shared futex is known by its inode. `fuse_page_mkwrite` (`fs/fuse/file.c`) sends no request, so the daemon does not hear of a store
until the page is written back. It would therefore have to take a page from everybody else even for a load, and two readers would pass it back and forth for ever.

**Refusing.** It stood for a while among the differences, on [a proof](../what-one-inode-forces.md) that one memory and P90 exclude each other. But updates are lost in silence, so it is a bug. To refuse the
second user's mapping would be clean, and cannot be done: `mmap` sends the daemon no request. It could refuse only every open for reading and writing, or a fault, which gives `SIGBUS`. Either would break
P357, by which two users store to one file under a lock.

**Fix.** [One inode for all users](../one-inode-for-all.md), for which P90 was narrowed.

**Test.** `test_a_store_shows_in_another_users_mapping_at_once`, and `test_shared_host_races.py`.
