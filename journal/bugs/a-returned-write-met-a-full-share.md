# A write that had returned met a share that had just filled

Bug: what remained of disk8
Found by: the author of the fix for disk8

**How it showed.** `echo text >draft` returned, the disks filled while its bytes were on their way, and the file stayed empty. Only `close` said so, which a
shell ignores.

**Cause.** Writes wait for their verdict only once the client has heard that the disks are full. The servers refused the earlier ones like any other, and the
daemon dropped their spool.

**Fix.** A batch says that its writes have returned. If it has at most 256 KiB, the sequencer takes it from the disk's reserve, until half of that is spent. Its
verdict tells the client to wait from then on. A returned write that is refused all the same, for room or for a quota, goes to `set-aside`.

**Other ways.** Sending it again until there is room would hold `close` for as long, and a program that fills the disk could not end. Taking every returned
write would let one `dd` spend what removals need. A quota cannot trust the flag, which any client can set.

**Cost.** One optional field, which older servers ignore. A user who lies can spend half of the reserve, as they could already by cutting blocks.

**What remains.** With the reserve half spent, or a quota that a colleague has just used up, the script still goes on. Its bytes are then in `set-aside`, and
the log says so.

**Test.** `test_a_write_that_returned_before_the_client_heard_of_the_full_disk_is_kept`.
