# A job's change to a busy file failed in an outage, or never ended

Bug: record1, outage7, record6
Found by: testers of outages and of recorded histories

**How it showed.** While a colleague kept replacing a name, a job's `mv` to it gave `EIO` in a long outage and `ECONNABORTED` at a restart. While
colleagues kept setting a mode, a job could neither make a file in that folder nor lock that file. A `copy_file_range` within one file failed at a
restart with no colleague at all.

**Cause.** A change that relied on a contended fact was left to the mount, which gives up and dies with the daemon. Creations and locks cannot go
there, so they guessed the fact for ever. A copy within a file was left to the kernel, only to learn whether its ranges overlap.

**Fix.** `mutate_unguessed()` sends such a change in the job's own stream with no guess and no plan, and the verdict is the call's result. That cannot
fail for a stale fact, and is settled after a restart as any batch is. Its batch ends with it, so that a sibling's guess cannot fail it. Locks and
changes of bytes stay in the overlay, and leave the right for the servers to judge. An extended attribute is sent as a single change. The runtime
judges the overlap of a copy itself.

**Remains.** By reading: a process that holds a lock on local disk still changes the share through the mount, as does a change to a folder with
volumes below it.

**Cost.** Such a call waits for a round trip, as it did on the mount. It was not timed.

**Test.** `tests/system/rollback/test_busy_files.py`, and `test_a_copy_within_a_file_outlasts_a_restart`.
