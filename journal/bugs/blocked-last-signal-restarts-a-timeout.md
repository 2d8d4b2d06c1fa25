# A blocked signal 63 or 64 starts the timeout of a poll over

Bug: arun4
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program blocked signal 64, and was sent it five times a second. Its `poll` for a second returned after six.

**Cause.** Those two are never blocked in the kernel (k18). The call is cut short, and is made again with its first arguments. A blocked write came short for the same reason.

**Fix.** A thread that sleeps in a call puts such a signal aside, holds it once it has the program's lock again, and sleeps on,
as it does after the runtime's own signals. One that only the call's own mask has blocked comes as the call ends.

**Cost.** None.

**Test.** The cases `poll`, `blocked_in_poll`, `write` and `sleep` of `test_a_program_can_use_the_last_two_signals_in_every_way` in
`tests/system/processes/test_outsiders_signals.py`.
