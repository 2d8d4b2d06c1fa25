# Jobs that waited for one group stopped all jobs

Bug: down9
Found by: a tester of the core

**How it showed.** Ninety jobs of one user read a cached header of a group that had gone down, and wrote to a healthy volume: one 80 MiB, the rest 3
MiB each. A new job that used only the healthy volume then hung until the group was back. With five such jobs it ran.

**Cause.** `JobServer::admit` has one budget for all jobs, and batches that wait for a volume keep their charge. Beyond 64 MiB each job
may have one message unanswered, and at 128 MiB the daemon reads none, not even a greeting. That should stop `ahead status` and running jobs too.
Batches whose guesses alone need that group are never held back (down7).

**Fix.** The daemon gives such batches back to their jobs, which keep them anyway:
[as for Ctrl-C](control-c-could-not-cancel-a-command-for-a-group-that-was-down.md).

**Cost.** Other jobs wait about 2 s for each 128 MiB that arrives before a sequencer has said that it needs that group. A job keeps its charge if one of its batches
was on its way to that group as it went down.

**Test.** `test_a_job_starts_in_a_healthy_volume_however_many_wait_for_another_group` in `tests/system/volumes/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** That forty jobs which write to the volume that is down would do. They did not.
