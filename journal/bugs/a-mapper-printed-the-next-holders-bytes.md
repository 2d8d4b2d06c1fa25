# A mapper printed the next holder's bytes

Bug: none; it had been seen once
Found by: a tester of recorded histories under faults

**How it showed.** A job mapped and locked a file, and was cut off beyond `lock_lease`. A colleague took the lock and wrote. When the link was back, the job printed the colleague's bytes, from the mapping or from `pread`, and only then ended with 125.

**Cause.** A job learns of a lost lock from its next batch. Loads, and reads through the mount, make none.

**Fix.** The daemon publishes when its mount last gave out bytes of a file that a job has open there. If that is over half a second after the job's locks were last confirmed, a mapper makes a guess and waits for it,
before any call that could pass something on.

**Cost.** At most two such waits a second, for a job that holds locks and reads mapped files from the mount.

**A `write` straight from the mapping** could still be waiting for its page when the link came back, and printed the next holder's bytes in 2 tries of 2. So a mapper with locks now touches what it is going to send before it
confirms them (`test_jobs_with_lost_locks.py`). By reading, the kernel could still drop such a page between the two.

**A wrong first try.** It asked only after a new connection, and the test still failed. Presumably the connection outlasts such a cut.

**Test.** `tests/system/mmap/test_mappers_with_lost_locks.py`.
