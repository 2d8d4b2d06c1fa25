# Qt could not start a process

Bug: r18
Found by: the review that listed the bugs

**How it showed.** No `QProcess` could start in a job: Qt said "Process crashed".

**Cause.** `waitid` knew `P_PIDFD`, from which Qt concludes that `clone` takes `CLONE_PIDFD`, but that gave `EINVAL`.

**Fix.** `clone` gives one of the job's own pidfds, as `pidfd_open` does.

**Cost.** None.

**Test.** `test_a_program_that_finds_pidfds_can_start_a_child` in `tests/system/processes/test_process_groups.py`.
