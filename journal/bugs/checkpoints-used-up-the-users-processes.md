# A job's checkpoints used up its user's processes during a pause

Bug: disk10
Found by: a tester of full, slow and failing disks

**How it showed.** The server is paused while a job runs a loop with one child at a time. Each turn leaves a checkpoint and a relay, until the user is at
`RLIMIT_NPROC`. That job waits, but her other jobs and her plain programs get "Cannot fork". The test's limit is 300. With the default cap, a loop
of `cat` came to rest at 3,942 processes, and one of subshells reached a limit of 5,000 within 6 s.

**Cause.** The counts confirm it. `reserve_checkpoint` caps only bytes, and a small process counts for about 250 KiB. `sys_clone` waits only for its own job's
checkpoints. By reading, a cgroup's `pids.max` and the machine's `pid_max` fare the same.

**Fix.** A job keeps at most one checkpoint for every 4 processes of the least of those limits, as they are when it starts. A relay of an ended process goes
with its last checkpoint, so that bounds both. The number shrinks with the job's share of `max_undo`, so by default a client's jobs take half of the limit
between them. Each may keep 16 in any case, so very many jobs under a very low limit can still reach it. At this cap a process waits just as at the one in bytes.

Treating it as a process that cannot be cloned would have been shorter, but such a call does not give way to a handler of Ctrl-C.

**Cost.** Under a low limit a job runs less far ahead: 1,024 checkpoints with `ulimit -u 4096`. A first try gave even a lone job only a
sixteenth of the limit, with which `test_relays_and_checkpoints_do_not_use_up_a_programs_pids` took 118 s.

**Test.** `test_a_job_leaves_its_users_other_programs_some_processes_during_a_pause`, in
`tests/system/jobs/test_checkpoints_and_the_process_limit.py`, and the test after it. No test sets a cgroup's limit.
