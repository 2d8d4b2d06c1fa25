# A job's msync gives up in a long outage

Bug: map2
Found by: a tester of the fixes to jobs

**How it showed.** With the link cut for longer than the client's `patience`, a job's `msync` gave `EIO`.

**Cause.** Stores travel in the mount's stream for that file, which gives up. By reading, so do a `write` or an append to a mapped file, and a `stat` of it.

**Fix.** Unlike [a read](a-mapped-file-failed-in-an-outage.md), the call cannot just be repeated, since the pages are clean by then. So the file's stream is as patient as the job,
for as long as that lives and its runtime has the file open for writing on the mount, by a mapping or for one call (`JobDeadlines::add_mount_streams`).

**Cost.** Plain programs share that stream, so their writes to such a file wait as long. Each such open reads its caller's ancestors in `/proc`.

**What was weighed.** Patience for the handle alone would have kept a killed job's processes in their exit for the whole outage.

**Test.** `test_a_jobs_msync_waits_out_an_outage`, `test_a_killed_workers_stores_wait_out_an_outage`.
