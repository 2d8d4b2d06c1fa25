# A job that had lost its lock went on reading under leases

Bug: o8
Found by: the review that listed the bugs

**How it showed.** A job held a lock through a long cut, and afterwards printed a pair of values that the lock should have
kept whole.

**Cause.** Only a batch tells a job that it has been fenced, and a read under a lease makes none.

**Fix.** A job makes no use of leases while it may hold a lock on the share, or if it was started under one of the mount's.

**Cost.** Such a job's output waits a round trip for what it reads, as it does without leases.

**Test.** `test_a_job_that_has_lost_its_lock_shows_nothing_that_it_reads_afterwards`.
