# Fencing was forgotten when the daemon restarted

Bug: m6

**How it showed.** A holder whose daemon had been restarted wrote through the new mount, over the next holder's saved
update.

**Cause.** Only the daemon's memory said which files were locked.

**Fix.** Each locked file has an empty note in `locks/` in the client's folder, named by its inode and the mount's
device. A new daemon refuses the changes, locks and jobs of a process that has such a file open on the dead mount, or
descends from one that has. The note goes when nobody has the file open. A holder whose descriptors the daemon may not
see, because it has made itself undumpable, is not found.

**Cost.** A local file is made and removed for each file that is locked. If it cannot be made, the lock fails with
ENOLCK.

**Test.** `test_a_holder_whose_daemon_was_restarted_is_fenced` in `tests/system/test_mount_killed_callers.py`. Also
`test_a_holder_is_fenced_through_two_restarts_until_it_closes_and_nobody_else_is`.

**Still open** for an undumpable holder: `test_an_unseen_holder_whose_daemon_was_restarted_is_fenced`
in `tests/system/test_mount_unseen_callers.py`, an expected failure.
