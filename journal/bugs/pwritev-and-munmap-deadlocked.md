# `pwritev` and `munmap` deadlocked

Bug: m18
Found by: the review that listed the bugs

**How it showed.** A program with three threads, in `pwritev`, `munmap` of the same file and `mmap`, hung for good.

**Cause.** The write held the file's turn while it read the caller's list of parts, which needs the lock on the caller's
address space. `munmap` held that lock while its page waited for the turn.

**Fix.** The call is read before anything is held.

**Cost.** None.

**Test.** `test_a_gathering_write_and_an_munmap_do_not_deadlock` in `tests/system/mount/test_mount_long_writes.py`.
