# Asking for one's own locks told of another's

Bug: known10
Found by: a review of the known issues

**How it showed.** On the mount, `F_OFD_GETLK` with `F_UNLCK` gave another open file's lock.

**Cause.** Since Linux 6.5 that asks for the open file's own locks. The mount took it for a test for conflicts.

**Fix.** It gives `EINVAL`, as a job and earlier kernels do.

**Cost.** None.

**Test.** `test_asking_for_ones_own_locks_tells_of_no_others`.
