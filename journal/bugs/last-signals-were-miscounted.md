# Signals 63 and 64 were lost, or came twice

Bug: arun5
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program with three threads was sent signal 64 four hundred times while it was rolled back again and again.
It counted from 398 to 409. With signal 62 it counted 400. And one that was pending stayed so when the program came to ignore
it.

**Cause.** A thread that waits for the Program's lock puts signal 64 off. It had room for four, and did not log them, so one in
a checkpoint came again beside its copy. And a rollback did not know of a signal whose handler had just been entered.

**Fix.** There is room for 32, and each is logged as it comes. Both handlers say first of all what they have in hand. Ignoring
discards.

**Cost.** 3.5 KiB for each thread.

**Test.** `test_the_last_signal_is_not_lost_while_threads_wait_for_one_that_is_stalled`, and the case `discard` of
`test_a_program_can_use_the_last_two_signals_in_every_way`, in `tests/system/processes/test_outsiders_signals.py`. The races with a
rollback have none.
