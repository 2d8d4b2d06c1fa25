# A job's open file missed the mount's writes

Bug: uclient6
Found by: a tester of the clients

**How it showed.** A job read a file to its end, heard over a pipe that a program on the same mount had added to it, read on, and found nothing more.

**Cause.** [A job comes after the mount's writes](a-job-overtook-the-writes-of-its-starter.md) by having its guesses held back. But a descriptor guesses only when the cache has another
version than at its last read, and unsaved writes do not change the cache.

**Fix.** The daemon keeps a small Bloom filter of the files that have such writes, in what was padding of the table that it shares with jobs. Each read of such a file guesses anew.
One count for all files was tried first, and dropped: while anything was written on the mount, a process that cannot be checkpointed could have waited at every read.

**Cost.** A needless guess where the filter errs, which is often only while the mount has unsaved writes to a hundred files or more.

**Test.** `test_a_job_comes_after_writes_to_a_file_that_it_has_read_before` in `tests/system/files/test_jobs_after_the_mount.py`.
