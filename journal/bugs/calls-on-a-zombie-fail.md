# Some calls on a zombie failed

Bug: jobsb8
Found by: a tester of the first fixes

**How it showed.** `sigqueue`, `prlimit` and `sched_getaffinity` gave `ESRCH` for a child that had ended and had not been waited
for. `taskset` or `renice` of a short-lived child failed so.

**Cause.** Its real process is reaped at once, and the job's table answered only for `kill`, `getpgid` and `getsid`.

**Fix.** The table notes a process's limits, processors and scheduling as it ends, and a call that the kernel would refuse with
`ESRCH` is answered from there. A signal or a change succeeds. The change is not kept, which only asking the zombie again could
show.

**Cost.** Eighteen quick system calls at each exit, and 432 bytes for each process.

**Test.** `test_a_zombie_can_be_named_in_any_call` in `tests/system/processes/test_disturbed_calls.py`.
