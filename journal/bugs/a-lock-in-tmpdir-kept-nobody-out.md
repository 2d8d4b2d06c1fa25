# A lock in `$TMPDIR` kept nobody out once a plain program had had its descriptor

Bug: wlate2; wlate4 is **still open** for `fcntl` locks, and so is xlast1
Found by: a tester of the fixes to a job's locks

**How it showed.** `exec 9>$TMPDIR/lock; sudo true; flock 9; flock -n $TMPDIR/lock echo free` printed "free".

**Cause.** After the hand-over that descriptor's locks are the kernel's. A later opener still took the file for the job's alone, and did not ask the kernel.

**Fix.** A local file that is handed over counts as one that outsiders can reach.

A `flock` that was taken while the hand-over was waiting was dropped too (wlate4). The hand-over now looks for locks again once it has frozen the description, and a later lock waits for it.
That mended `flock`, in 486 turns of a random race. It did not mend `lockf`, which was still dropped in 252 turns of 612, for a reason that was not found.

**Cost.** Locks on it, and looks at it, cost what they do outside `$TMPDIR`. A lock waits for a process that is stopped in the middle of a hand-over, in 6 of 299 aimed tries (xlast1).
No fix for that was tried. wlate4's stays, since a dropped lock is worse.

**Test.** `test_a_lock_on_a_temporary_file_that_a_plain_program_has_had_keeps_the_job_out`, and `test_a_lock_on_a_temporary_file_that_is_taken_while_a_plain_program_starts_is_kept`, whose `lockf` is an expected failure.
