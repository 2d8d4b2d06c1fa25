# A job in a long write and the mount waited for each other

Bug: bmount1
Found by: a tester of the fix for sclient1, which had brought it

**How it showed.** A job wrote 20 MB in one call to a log that a program on its mount also appended to, while a sibling looked at the log. Both stood for 15 s, and the write ended short.

**Cause.** The mount's write waited at the servers for the rest of the job's. That was queued behind the sibling's batch, which [waited for the mount](a-job-overtook-the-writes-of-its-starter.md).

**Fix.** From the sending of a long write's first part to the verdict on its last, nothing of that job's waits for the mount's writes. That has since been [narrowed](a-long-write-let-a-job-overtake-the-mount.md).

**Cost.** In that time the job's other processes can overtake those writes, as they all could before.

**Test.** `test_a_jobs_long_write_stays_whole_while_the_mount_and_a_sibling_use_the_file` in `tests/system/files/test_jobs_after_the_mount.py`.
