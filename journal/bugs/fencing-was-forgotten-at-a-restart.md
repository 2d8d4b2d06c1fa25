# Fencing was forgotten when the daemon restarted

Bug: m6
Found by: the review that listed the bugs

**How it showed.** A holder whose daemon had been restarted wrote through the new mount, over the next holder's saved
update.

**Cause.** Only the daemon's memory said which files were locked.

**Fix.** Each locked file has a note in `locks/` in the client's folder, named by its inode and the mount's
device. A new daemon refuses the changes, locks and jobs of a process that has such a file open on the dead mount, or
descends from one that has. The note goes when nobody has the file open.

An undumpable process hides its descriptors. So the note says when the lock's oldest taker started, and a hidden process of the user's counts as a holder
if it started between then and the new daemon, while anything is open on the dead mount. So do its descendants in its session.

**Cost.** A local file is made and removed for each file that is locked. If it cannot be made, the lock fails with
ENOLCK. An undumpable bystander that started in that span is fenced too.

**Test.** `test_a_holder_whose_daemon_was_restarted_is_fenced` in `tests/system/mount/test_mount_killed_callers.py`. Also
`test_a_holder_is_fenced_through_two_restarts_until_it_closes_and_nobody_else_is`. For undumpable holders, `tests/system/mount/test_mount_unseen_callers.py`.
