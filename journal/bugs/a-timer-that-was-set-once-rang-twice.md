# A timer that was set once rang twice

Bug: procs13
Found by: a tester of processes

**How it showed.** Under `--chaos 50`, 33 and 47 of 1,000 timers of a program with threads rang twice.

**Cause.** A checkpoint read the timers, and then saved the pending signals. A timer that rang in between was in both.

**Fix.** The timers are read again after the signals are saved. If one has run out, there is no clone, and the process waits for this verdict. Only swapping the two steps would lose that ring instead.

**Cost.** A round trip in that rare case.

**Test.** `test_a_timer_that_is_set_once_rings_once`.
