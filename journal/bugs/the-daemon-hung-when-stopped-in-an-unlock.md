# The daemon hung when it was stopped during a mapped unlock

Bug: m21
Found by: the review that listed the bugs

**How it showed.** SIGTERM under SQLite in WAL mode left a daemon that never ended.

**Cause.** The unlock waited in the kernel for the mapping's pages to be written, and the threads that would have
written them had been ended.

**Fix.** The pages are written through `SelfAccess`, which the mount waits for before it ends its threads.

**Cost.** A thread and an `open` for each such unlock.

**Test.** `test_a_daemon_stops_while_a_mapped_file_is_being_unlocked` in `tests/system/mount/test_mount_saving.py`.
