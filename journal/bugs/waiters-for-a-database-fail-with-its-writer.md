# Those who wait for a database in WAL mode failed when another machine's writer was lost

Bug: check2a
Found by: the promise check

**How it showed.** Twice in 24 trials *wal* of `./dev history --harsh --seed 31`. One machine's daemon was paused for 32 s, and a job on
another, which waited for the database, ended with "its locks were lost while the servers could not be reached", though it could reach them.
In the other trial a daemon was killed, and a plain program on another machine died of `SIGBUS` 35 s later. No row was lost.

**Cause.** It is the cost of the fix for m24: `Sessions::fence_waiters_for_mapping` fences every other machine's stream that has a range lock on
the index. SQLite takes the `EIO` from a lock for "busy", and tries for ten seconds more before it says "locking protocol". The `SIGBUS` has not been
reproduced. It is very likely a load from the mapped index of the fenced file, whose page had been dropped.

**Fix.** The waiter no longer holds a lock on the index. SQLite asks `F_GETLK` about byte 128 before it takes its shared lock there, and
tries again later if the answer is "exclusive". That is now the answer on every other machine. So no two machines hold that lock, and
whoever comes next finds the index unlocked and rebuilds it from the log. That also closes the case which the fix for m24 had left. Other programs'
waiters are still fenced.

Refusing the shared lock instead would have been wrong: SQLite would ask twice in each try, and a loss between the two would go unnoticed.

**Cost.** On another machine, `F_GETLK` calls a shared lock exclusive if it is on part of a mapped file, or on byte 128 alone. The index is rebuilt each
time that a database passes to another machine. SQLite itself waits for about ten seconds, as before, which is less than the default `lock_lease`.

**Test.** `tests/system/mmap/test_mapped_databases.py`.
