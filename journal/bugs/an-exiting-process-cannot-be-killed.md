# A process that is exiting, or has stores to a mapping, cannot be killed in an outage

Bug: mountb6. **Fixed only for a mapping.**
Found by: a tester of the fixes to the mount

**How it showed.** With the link cut, `kill -9` did not end a process that had stored to a shared mapping, or one that had begun to
exit, or had crashed, with unsaved writes. It ended when the link was back.

**Cause.** The kernel drops signals for a process that is exiting, so the daemon cannot see them. And it waits for a mapping's pages
without telling the daemon of signals, or of who waits.

**Fix.** While a mapping's pages wait in an outage, the daemon looks at the signals of whoever opened the file. If that process has been killed, and nobody else
on the machine has opened the file, the kernel is told that the pages are written. They are then sent like [a dead writer's writes](a-killed-writer-overwrites-a-colleague.md).
With a second opener, the pages may hold the stores of a process that is alive, and must not be dropped.

For a process that was exiting already there is no fix. The kernel discards the signal before it is queued, so the daemon sees just the same whether it was sent or not. It
could let every exit go in an outage, but a program would then end with status 0 and its writes might be dropped, which is worse than the wait.

**In the kernel's source.** `prepare_signal` (`kernel/signal.c`) drops every signal for a process with `SIGNAL_GROUP_EXIT`, unless it is dumping core. `exit_group` sets that before any file is closed.

**Cost.** None.

**Test.** `test_a_process_can_be_killed_with_stores_to_a_mapping_or_as_it_exits` in `tests/system/mount/test_mount_outages.py`, whose case *exiting* is an expected
failure, and the test after it.
