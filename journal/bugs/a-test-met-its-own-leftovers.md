# A test met what an earlier run of it had left

Bug: lead13
Found by: a developer, in a run of the suite

**How it showed.** `test_nothing_leaks` found a file in `/dev/shm` that it took for a leak. It was hours old.

**Cause.** Its cleanup ended at the first command that failed, which was always the first. And it named its file and queues by its pid, which comes round again.

**Fix.** The cleanup runs to its end, and the names are random. What it demands is the same.

**Cost.** None.

**Test.** The same, in `tests/system/rollback/test_rollback.py`.
