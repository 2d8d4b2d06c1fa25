# Ctrl-Z was lost in a rollback

Found by: CI, in one run of `test_job_control` with `--chaos 30`

**How it showed.** Ctrl-Z gave no prompt, and a busy Perl with threads ran on. In a loop of that step, six shells at once on four cores, 16 of 3,300 stops were lost.
Once more, the command was stopped again after `fg`.

**Cause.** [The fix of procs9](a-rollback-stopped-a-process-again.md) continued a clone that had a stop which its process had not had. It looked at the end of the
rollback, though. A stop that came after the process had been killed reached the clone alone, and was taken for an old one.

**Fix.** The clone loses its old stops before its process's signals are collected. An earlier stop is then found in the process, and a later one stays in the clone.
Reading found three more of the kind:

- A parent that went back to before the `SIGCHLD` for a child's stop got none again. tcsh waits for nothing else.
- A `SIGTSTP` that was pending in a stopped process was queued again only after the `SIGCONT` that should have discarded it.
- The supervisor continues a process that is stopped with the job's lock. Another of its threads could get that lock first, and roll back a process that seemed to run.
  Now whichever gets the lock stops the process again. This one has no test of its own.

The same loop then lost none of 20,396, but one command was still stopped again after `fg`. A parked clone takes a key's signal to look at it, and puts it back.
One that had had no core took the `SIGTSTP`, was stopped by the rollback, and put it back after the `SIGCONT`. It now looks for that first, and none of 23,237 failed.

**Wrong guess.** That tcsh mattered. bash lost as many.

**Fixed later.** An outsider's `SIGCONT` in the middle of a stopped process's rollback [left it stopped](../every-pid-is-a-relay.md#a-stopped-process).
A clone [no longer takes the signal](../copies-of-group-signals.md), so its race has gone.

**Cost.** A rollback that meets a stop waits for the process's threads to halt before it kills them.

**Test.** `tests/system/terminals/test_stops_in_a_rollback.py`.
