# A parent heard of a SIGCONT twice, or late

Bug: signals1
Found by: a developer who was fixing or testing that area

**How it showed.** A parent continued a child whose stop it had not waited for, and `waitid` with `WCONTINUED` reported that
twice. If it had waited for the stop, `WNOHANG` could find nothing just after `kill` had returned.

**Cause.** The sender told the parent only in the first case, and the supervisor's reaper told it in both.

**Fix.** The sender tells the parent whenever the child is stopped, and leaves word for the reaper not to.

**Cost.** None.

**Test.** `test_a_parent_hears_once_that_a_child_has_been_continued` in `tests/system/processes/test_disturbed_calls.py`.
