# A `SIGCONT` for `ahead run` alone can be lost

Bug: continue1

**What is wrong.** The command has just stopped, and `ahead run` has not yet [stopped with it](../stopping-with-the-command.md). A `SIGCONT` that is sent to the pid of `ahead run` in that instant can be lost. Both then stay stopped until the next.

**The way round.** Signal the process group, as `fg`, `bg` and `kill %1` do. Or wait until `ahead run` has stopped, or send the signal again.

**Proof.** The pid that the sender knows cannot be the command. A rollback replaces the command's process, and under `--wait` that pid must outlive the command to give its own status. So the signal must be noticed and passed on.

Take two runs in which `ahead run` has no core for a while. In both, its group gets a `SIGCONT`, and the command is then stopped. In the second, the same sender then sends a `SIGCONT` to `ahead run` alone.
The kernel keeps one pending `SIGCONT` for a process, and drops the second without a trace. No other process has had it. So when `ahead run` next runs, it and all its helpers find the same in both runs.
But the command must stay stopped in the first, and run in the second.

A tracer does not hear of a signal that has merged, and counting signals as they are sent takes root's tracing.

**The other way to lose it.** To stop, `ahead run` must send itself a stop signal, and that discards a pending `SIGCONT`. It looks for one first, which leaves a few microseconds. Signals in bursts, under 0.5 ms apart, met that in 15 of 9,110 rounds.
A second thread could keep a stop signal pending, whose disappearance would betray the `SIGCONT`. That would narrow this case to the one above, since renewing that signal discards a `SIGCONT` too. It was not built.

**Test.** `test_a_sigcont_for_ahead_run_alone_continues_a_command_that_it_has_not_yet_followed` in `tests/system/terminals/test_stops_of_the_command.py`.
