# A job's msync gives up in a long outage

Bug: map2
Found by: a tester of the fixes to jobs

**How it showed.** With the link cut for longer than the client's `patience`, a job's `msync` gave `EIO`.

**Cause.** Stores travel in the mount's stream for that file, which gives up. By reading, so do a `write` or an append to a mapped file, and a `stat` of it.

**Fix.** None yet. Unlike [a read](a-mapped-file-failed-in-an-outage.md), the call cannot just be repeated, since the pages are clean by then. The stream would have to be patient while a job has the file mapped,
and plain programs share it.

**Test.** `test_a_jobs_msync_waits_out_an_outage`.
