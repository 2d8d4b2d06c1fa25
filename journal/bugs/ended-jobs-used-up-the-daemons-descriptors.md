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
