# A holder that a restart had fenced read the next holder's writes

Bug: remnt8
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A script held a shared `flock`, and its daemon was killed and started again. A colleague took the lock meanwhile and wrote the file. The
script's `cat` of it, by its path, gave the new bytes without an error. After a cut it gets `EIO`.

**Cause.** Read, not confirmed. A lock of an earlier daemon is known only to `HeldLocks::guards_of`, which is asked before changes and locks. The new daemon's
`OpenInode` is not `fenced_`.

**Fix.** None yet. In `admit()`, if the inode is among `lost_files()` and the caller's guards have `kLost`, give `EIO`.

**Test.** `test_a_holder_that_a_restart_has_fenced_does_not_read_the_next_holders_writes`, in
`tests/system/test_fenced_readers_after_a_restart.py`.

**Wrong guesses.** None.
