# An outsider's signal can come twice to a program with threads

Bug: arun7
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A program with three threads, one of which kept blocking a real-time signal, was sent it 400 times under
`--chaos 20`. In about one run in fifteen it counted 401. In a burst of 2,000 it got some twice and lost others, nearly every time.

**Cause.** The log of signals was a ring of eight. While one thread waited for the program's lock with a signal in hand, the
others took eight more, and its slot was overwritten. A rollback then lost it, or its second copy was not recognised. Signals that a
guess ignored overwrote the ring without any wait, and so lost a handled one before them. And a signal that came on the way into
`sigprocmask` was put back for that thread alone, which then blocked it, perhaps until it ended.

**Fix.** A signal keeps its slot, of 64, until it has been taken for good. Ignored ones merge. `sigprocmask` lets such a signal in
first. A serial number is marked as one, so a sender's own `si_errno` now arrives (part of local10).

With more than 60 signals held or in its threads' hands at once, a process logs no more, and waits as it takes each. A rollback just
then can still lose one ([chan6](deviations-that-had-no-test.md)).

**Cost.** Two kilobytes of the job's memory for each process.

**Test.** `test_threads_that_go_back_again_and_again_get_each_signal_once` and the three after it, in
`tests/system/processes/test_outsiders_signals.py`.
