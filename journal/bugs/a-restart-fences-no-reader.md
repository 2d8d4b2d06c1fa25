# A holder that a restart had fenced read the next holder's writes

Bug: remnt8
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A script held a shared `flock`, and its daemon was killed and started again. A colleague took the lock meanwhile and wrote the file. The
script's `cat` of it, by its path, gave the new bytes without an error. After a cut it gets `EIO`.

**Cause.** A lock of an earlier daemon was asked about only before changes and locks.

**Fix.** A READ of that file, and the GETATTR that precedes a read from the page cache, give `EIO` if their caller or an ancestor still has it open on the dead
mount.

**Other ways.** Refusing the `open` was proposed. But `exec 3<file` opens anew before it closes the old descriptor, so a script could then never recover.

**Cost.** A look through `/proc` for each read of that one file, while a fenced holder lives.

**What remains.** A mapping shows pages that another program has read, as it does after a cut.

**Test.** `test_a_holder_that_a_restart_has_fenced_does_not_read_the_next_holders_writes`.
