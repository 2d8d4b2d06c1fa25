# Some calls on a zombie fail

Bug: jobsb8

**How it showed.** `sigqueue`, `prlimit` and `sched_getaffinity` give `ESRCH` for a child that has ended and has not been waited
for.

**Cause.** Its real process is reaped at once, and the job's table answers only for `kill`, `getpgid` and `getsid`.

**Fix.** None yet. The table would have to keep its limits and affinity.

**Cost.** None.

**Test.** `test_a_zombie_can_be_named_in_any_call` in `tests/system/test_disturbed_calls.py`.
