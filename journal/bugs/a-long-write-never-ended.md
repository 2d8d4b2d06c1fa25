# A long write was never seen to end, and the next was refused

Bug: m7
Found by: the review that listed the bugs

**How it showed.** After a large write from untouched memory or with `O_DIRECT`, `ftruncate` took 15 s and a small write
ended in EIO at `close`.

**Cause.** We asked for the call's length only if a request looked like a part, by where it ended. The kernel also ends
one where the caller's next page is not in memory. A later part was then taken for the first, and the count of bytes to
come never reached 0. A call that ended short did the same.

**Fix.** Every request reads its caller's system call, and continues a call only if that is the same one. A call that
ended short is closed by the next write, a resize, or its thread's `close` or `fsync`. Pages of a mapping that are
written in the middle of a call leave it open.

**Cost.** One read of `/proc/PID/syscall` for each write request.

**Test.** `test_a_large_write_does_not_cost_the_next_one` in `tests/system/mount/test_mount_long_writes.py`. Also
`test_a_write_that_ends_short_does_not_cost_the_next_one`.
