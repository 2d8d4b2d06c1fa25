# A dead job's lock waited for another group

Bug: core5
Found by: a tester of the core

**How it showed.** A job held a lock in a healthy volume, hung on a group that was down, and was killed. The lock stayed for five minutes.

**Cause.** A stream ends in no volume until all its batches have verdicts. The mount's lock around such a job waited for the same verdicts.

**Fix.** Once the dead job's batches have expired, the daemon fences its stream wherever it holds locks, and the mount stops waiting. An expired batch
is in its volume's log or never will be, so the next holder cannot get ahead of it.

**Cost.** None.

**Test.** `test_a_killed_jobs_lock_passes_on_while_another_group_is_down` and `test_a_lock_around_a_killed_job_passes_on_while_another_group_is_down`
in `tests/system/volumes/test_work_beside_a_group_down.py`.

**Wrong guesses.** That the open batches could simply be failed and the stream ended. The servers must remember the stream until its `$TMPDIR` has
been recovered.
