# Blocked signals filled the log of signals

Bug: bchan3
Found by: a tester of the fixes to channels

**How it showed.** A process had signal 64 blocked and pending 32 times. It guessed wrong, and an outsider sent it `SIGTERM`. After the
rollback its handler never ran.

**Cause.** Since [the fix for arun7](signal-came-twice-to-threads.md) a signal keeps its slot in the log until it is taken. The runtime holds
up to 32 blocked signals 63 and 64, and the log had just 32 slots.

**Fix.** It has 64, and a signal that is dropped because 32 are held gives up its slot.

**Cost.** Another kilobyte of the job's memory for each process.

**Test.** `test_a_handled_signal_outlasts_a_rollback_beside_all_the_blocked_ones_that_can_be_held` in
`tests/system/processes/test_outsiders_signals.py`.
