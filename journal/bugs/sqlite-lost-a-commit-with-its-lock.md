# SQLite in WAL mode lost a reported commit with its lock

Bug: m24
Found by: the review that listed the bugs

**How it showed.** A client was cut off, or its daemon killed, between SQLite's `fsync` and its unlock. A connection on
another machine then wrote over the commit.

**Cause.** The store to the mapped index was lost. SQLite rebuilds the index only if nobody has it locked, and the
waiting connection had a shared lock on it, taken before it mapped the file.

**Fix.** When a stream loses an exclusive lock on part of a mapped file, the sequencer also fences the other machines'
streams that have range locks on that file. They open the database again, and recover. A fenced process gets no further
lock, so it cannot remove the log as it closes. If the pages cannot be saved at an unlock, the mount gives the lock up
as lost, to the same effect.

SQLite has since been [kept from waiting with a lock](waiters-for-a-database-fail-with-its-writer.md).

**Cost.** Another program that waits so gets an I/O error, and a job ends with a message.

**Test.** `test_a_commit_of_sqlite_in_wal_mode_outlasts_the_loss_of_its_lock` in `tests/system/mount/test_mount_saving.py`.
