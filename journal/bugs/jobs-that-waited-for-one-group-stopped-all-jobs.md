# Jobs that waited for one group stopped all jobs

Bug: down9 (open)
Found by: a tester of the core

**How it showed.** Ninety jobs of one user read a cached header of a group that had gone down, and wrote to a healthy volume: one 80 MiB, the rest 3
MiB each. A new job that used only the healthy volume then hung until the group was back. With five such jobs it ran.

**Cause.** By reading: `JobServer::admit` has one budget for all jobs, and batches that wait for a volume keep their charge. Beyond 64 MiB each job
may have one message unanswered, and at 128 MiB the daemon reads none, not even a greeting. That should stop `ahead status` and running jobs too.
Batches whose guesses alone need that group are never held back (down7).

**Fix.** None yet. Hold such batches back in the job, and count those that wait for a volume which is down against a budget of their own.

**Test.** `test_a_job_starts_in_a_healthy_volume_however_many_wait_for_another_group` in `tests/system/test_jobs_that_need_a_group_down.py`.

**Wrong guesses.** That forty jobs which write to the volume that is down would do. They did not.
