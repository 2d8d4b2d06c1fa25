# A job's fallocate failed in an outage

Bug: rerun3
Found by: a tester of the fixes to jobs

**How it showed.** With `FALLOC_FL_KEEP_SIZE` it gave `EIO` after the client's patience, or `ECONNABORTED` if the daemon was killed.

**Cause.** From reading the code: `ShareOps::allocate` passes the call to the mount, and tries only once.

**Fix.** The call is repeated until the servers answer, like the others that a job leaves to the mount.

**Cost.** None.

**Test.** `test_a_jobs_fallocate_outlasts_an_outage`.
