# A write that a job made through the mount was lost without an error

Bug: f1
Found by: the review that listed the bugs

**How it showed.** A write to a file that was mapped through the mount, or a `splice` from outside the job, was refused for a
quota. `write`, `fsync` and `close` succeeded, and `ahead run` exited with 0.

**Cause.** Such a call opens the file on the mount just for itself. The mount reports a refused write at `close`, whose
result a destructor dropped.

**Fix.** The result of that `close` is the call's, and the offset then stays where it was.

**Cost.** None: the `close` waited already.

**Test.** `test_a_write_that_a_job_makes_through_the_mount_is_saved_or_fails` and the next, in
`tests/system/files/test_lost_writes.py`.
