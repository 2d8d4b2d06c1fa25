# An outsider's signal can come twice to a program with threads

Bug: arun7
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program with three threads, one of which kept blocking a real-time signal, was sent it 400 times under
`--chaos 20`. In about one run in fifteen it counted 401.

**Cause.** Not found. It has shown with signals 62, 63 and 64, and only where one thread blocks the signal.

**Fix.** None yet.

**Cost.** None.

**Test.** `test_threads_that_go_back_again_and_again_get_each_signal_once` in `tests/system/test_outsiders_signals.py`, which
may fail.
