# A process that had locked its log hid its other locks from its job

Bug: known19
Found by: a review of the known issues

**How it showed.** After `lockf` on its standard output, a process took a lock in `$TMPDIR`, and a sibling was granted it too. A `flock` that it released stayed
taken.

**Cause.** One lock in the kernel sent all of that process's later locks and unlocks there, past the job's table.

**Fix.** Only a file on which the process holds a lock in the kernel is left to the kernel, and an open file's locks stay wherever its first was taken.

**Cost.** None.

**Test.** `test_a_process_that_has_locked_its_log_still_shares_the_locks_of_its_job`.
