# A rollback took back an outsider's renice

Bug: procs11
Found by: a tester of processes

**How it showed.** `renice`, `prlimit` and `taskset` succeeded on a process with an open guess, and its rollback took all three back.

**Cause.** They reach only the real process, and not its checkpoint.

**Fix.** A process notes when it sets each limit, its processors or its priority. A rollback copies all that it has not itself set since the
checkpoint. Reading them all at each checkpoint, to compare, would have cost twenty calls each time.

It leaves out the scheduling of a process that has set that of one of several threads. The limits on cores and open files, and calls that reach a relay,
[came later](../every-pid-is-a-relay.md#limits-priority-and-processors).

**Cost.** About forty calls for each process that goes back.

**Test.** `test_what_an_outsider_has_set_for_a_process_outlasts_a_rollback`.
