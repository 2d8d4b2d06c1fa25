# Those who wait for a database in WAL mode fail when another machine's writer is lost

Bug: check2a (open)

**How it showed.** Twice in 24 trials *wal* of `./dev history --harsh --seed 31`. One machine's daemon was paused for 32 s, and a job on
another, which waited for the database, ended with "its locks were lost while the servers could not be reached", though it could reach them.
In the other trial a daemon was killed, and a plain program on another machine died of `SIGBUS` 35 s later. No row was lost.

**Cause.** It is the cost of the fix for m24: `Sessions::fence_waiters_for_mapping` fences every other machine's stream that has a range lock on
the index. SQLite takes the `EIO` from a lock for "busy", and tries for ten seconds more before it says "locking protocol". The `SIGBUS` has not been
reproduced. It is very likely a load from the mapped index of the fenced file, whose page had been dropped.

**Fix.** None yet. Undoing the fix for m24 would lose commits. The waiter must not hold its shared lock on the index while another
machine has that mapped, so that it finds the index unlocked and rebuilds it.

**Cost.** None.

**Test.** `test_a_waiter_outlasts_the_death_of_another_machines_writer` in `tests/system/test_mapped_databases.py`, an expected failure.
It passes on 6784f15.
