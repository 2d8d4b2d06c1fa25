# After a long write, a job overtook the mount's writes

Bug: bmount9. **Fixed, but for the time between the parts of that write.**
Found by: a tester of the fix for bmount1

**How it showed.** A job wrote 3 MB in one call, and then read 35 MB of another file, to which a program on the mount had written 40.

**Cause.** A job in a long write [waits for none of the mount's writes](a-job-and-the-mount-waited-for-each-other.md). The daemon missed the write's end, since its very last part
usually carries no flag. So the job never waited again.

**Fix.** The first write to that file without `kUnfinished` is the end, as it is for the servers. Once it has been submitted the job waits again, unless it is refused or the mount is writing that same file.

What is sent before the last part, or in its batch, still overtakes. To keep that back would keep the rest of the write back too, and after 15 s the servers let another writer cut it short.

**Cost.** None.

**Test.** `test_a_job_with_a_long_write_elsewhere_reads_what_the_mount_has_written` in `tests/system/files/test_jobs_after_the_mount.py`, whose case *meanwhile* is an expected failure. That case searches for the rest, which is
known from the code: it has not shown it yet.
