# A job's mapping was stale under a child's lock, or a local one

Bug: host8
Found by: a review of the fixes for shared hosts, locks and revocation

**How it showed.** A program had a file of the share mapped, and took a lock by running `flock 9`, or on a local file, or on another file of
the share. It then read the old bytes through the mapping, though `read` gave the new ones.

**Cause.** Only the process that locked a file of the share looked at its mappings, and of its read-only ones only at that file's.

**Fix.** After any lock in the job, each process confirms all its shared mappings of the share, at the end of its next call that could have
told it of the lock.

**Cost.** A guess for each such mapping. One that has been left to the mount takes round trips, now also for other processes' locks.

**Test.** `test_any_lock_in_a_job_brings_its_mappings_up_to_date`.
