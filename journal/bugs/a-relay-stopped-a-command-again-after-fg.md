# A relay stopped a command again after `fg`

Found by: `test_job_control_in_a_session_that_the_job_has_made` under `--chaos 30`, which failed 7 runs of 121 under load

**How it showed.** After `bg` and `fg`, `sed` read one byte and was stopped again, with no key pressed.

**Cause.** In a session that the job has made, the relay of a group's leader could neither join the supervisor's group nor call `setsid`. So it got the group's signals too, and passed on
those that its successor had not logged. Stops and `SIGCONT` are never logged, so `SIGTTIN` came again 20 ms later.

**Fix.** The relay makes a group for a child that exits at once, and joins that. A session's leader still cannot leave, so what it has from the job's own processes is dropped: they never aim at a relay.

**Cost.** One `clone` without a copy of memory, for such a relay only.

**Test.** `test_a_group_in_the_jobs_own_session_is_stopped_only_once`.
