# A terminal that nobody had opened was hung up

Bug: arun1
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A simulator wrote to its serial port before the user had opened it. A second later its read of the master
failed with `EIO`.

**Cause.** The fix for r15 turns such a terminal real. For that the supervisor opened the slave and closed it again, and the
kernel hangs a master up when its last slave is closed.

**Fix.** If no slave has been opened before, the supervisor keeps its own open until somebody else closes one, or the master
goes.

**Cost.** A descriptor and an inotify watch for each such terminal, without which it is hung up as before. The first hang-up
comes a moment late.

**Test.** `test_a_terminal_that_nobody_has_opened_is_not_hung_up_as_it_turns_real` in `tests/system/channels/test_channel_answers.py`.
