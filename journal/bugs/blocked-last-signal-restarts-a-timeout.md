# A blocked signal 63 or 64 starts the timeout of a poll over

Bug: arun4
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program blocked signal 64, and was sent it five times a second. Its `poll` for a second returned after six.

**Cause.** Those two are never blocked in the kernel (k18). The call is cut short, and is made again with its first arguments.

**Fix.** None yet. The signal would have to be held without leaving the call.

**Cost.** None.

**Test.** The case `poll` of `test_a_program_can_use_the_last_two_signals_in_every_way` in
`tests/system/test_outsiders_signals.py`, which is expected to fail.
