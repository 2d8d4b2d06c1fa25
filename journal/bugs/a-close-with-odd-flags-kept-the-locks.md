# A close kept the locks if the file had been opened with `O_ASYNC | O_NOFOLLOW`

Bug: cfiles3
Found by: a tester of the fix for bfiles4, which had brought it

**How it showed.** On the plain mount such a close left the process's `fcntl` locks on the file, so a colleague was refused.

**Cause.** A job [gives those flags](calls-through-the-mount-were-not-whole.md) to an open by number that must keep its locks. The mount heeded them in any open.

**Fix.** It ignores them if it sees that the open's path is an ordinary one. If it cannot inspect the caller, as under Yama, it still heeds them, since a job would otherwise lose its locks.

**Cost.** None.

**Test.** `test_a_close_ends_the_locks_whatever_flags_the_file_was_opened_with` in `tests/system/mount/test_mount_killed_callers.py`.
