# A job's checkpoints use up its user's processes during a pause

Bug: disk10
Found by: a tester of full, slow and failing disks

**How it showed.** The server is paused while a job runs a loop with one child at a time. Each turn leaves a checkpoint and a relay, until the user is at
`RLIMIT_NPROC`. That job waits, but her other jobs and her plain programs get "Cannot fork". The test's limit is 300. With the default cap, a loop
of `cat` came to rest at 3,942 processes, and one of subshells reached a limit of 5,000 within 6 s.

**Cause.** The counts confirm it. `reserve_checkpoint` caps only bytes, and a small process counts for about 250 KiB. `sys_clone` waits only for its own job's
checkpoints. By reading, a cgroup's `pids.max` and the machine's `pid_max` fare the same.

**Fix.** None yet. Cap the number of a client's checkpoints and relays too, at a part of the least of those limits, shared among its jobs like `max_undo`.

**Test.** `test_a_job_leaves_its_users_other_programs_some_processes_during_a_pause`, in
`tests/system/test_checkpoints_and_the_process_limit.py`.
