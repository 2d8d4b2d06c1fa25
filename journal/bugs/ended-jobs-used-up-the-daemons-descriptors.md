# Ended jobs used up a shared daemon's descriptors

Bug: guards7
Found by: a tester of bad input and excess

**How it showed.** After 6,000 jobs of one user had named a `$TMPDIR` that gave `EACCES`, nobody could start a job.

**Cause.** Each recovery was tried for ever, held two descriptors of the job's mount namespace, and counted against no limit.

**Fix.** A user with 1,024 recoveries open is refused further jobs, and told why. The pauses grow from 20 ms to 10 s, there is one warning, and the
tries end after ten minutes unless the servers are out of reach. The stream is then fenced and not ended, so that a later visitor's recovery still
learns how far it came. The gate's table of links is capped for each user too.

**Cost.** A folder that could not be opened for ten minutes stays guarded until somebody visits it.

**Test.** `test_jobs_that_have_ended_do_not_use_up_the_daemons_descriptors`.

## Again, for a second after each job

Found by: CI, where that test's control counted 6,822 and 9,464 descriptors

**Cause.** The ended job's record kept its own share of the two descriptors, and the limit counted only recoveries. The timer that frees a dead job's
locks keeps that record for a second, and an unjudged batch for a whole outage. So the count was twice the number of jobs that had ended in the last second,
and the test failed when the machine was fast. A first guess, that recoveries were slow to drain under load, was wrong.

**Fix.** The recovery takes the descriptors out of the record. It counts from the moment that the job ends, even if its last batches have yet to be sent.
Jobs that name an earlier daemon's stream had been exempt from the limit. They now have 4,096 places more than others, which is all that a daemon can have had.

**Tests.** `test_a_job_that_has_ended_with_a_batch_unjudged_keeps_no_descriptor_of_its_namespace` and
`test_jobs_that_claim_an_earlier_daemon_cannot_leave_folders_to_recover_without_end`. Both fail every time without the fix.
