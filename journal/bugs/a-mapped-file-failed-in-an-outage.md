# A job's mapped file failed in an outage

Bug: rejob2
Found by: a tester of the fixes to jobs

**How it showed.** A job had a read-only shared mapping of a file. With the link cut for longer than the client's `patience`, a load gave `SIGBUS`,
and `pread` and `pwrite` of that file gave `EIO`. So did `msync` of a writable one. If the daemon was killed while `pread` or `pwrite` waited, they
gave `ENOTCONN`. Release 0.3.0 passes the test.

**Cause.** From reading: every shared mapping is now the mount's, and so is each read and write of a file for which `is_mapped()` holds. The mount
applies `patience` to them, and only `msync` is repeated on a new mount. docs/use/jobs.md has also lost its sentence about `SIGBUS`.

**Fix.** The mount goes on asking for a page of a job's mapping while it is cut off. After `EIO` or the daemon's end, a read or a positioned write waits for the servers as the job's own
calls do, and is made again. Stores and other writes are [still open](a-jobs-msync-gave-up-in-an-outage.md).

**Test.** `test_a_job_that_has_a_file_mapped_waits_out_an_outage`.

**Wrong guesses.** A load that was waiting when the daemon was killed did not fail. With a file of 1 MiB no load failed, probably since it had been
fetched whole.
