# A restart ended a job that held no lock

Bug: outage4
Found by: a tester of outages

**How it showed.** A job that was waiting for a lock, or had been refused one, ended with "the job's locks have gone".

**Cause.** A description counted as a holder from its first attempt on.

**Fix.** The supervisor goes by [the locks that were granted](a-revived-holder-outlasted-its-lock.md).

**Test.** `test_a_job_that_holds_no_lock_outlasts_a_restart`.
