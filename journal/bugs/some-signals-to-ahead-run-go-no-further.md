# Some signals to `ahead run` go no further

Bug: seat6
Found by: a tester of terminals and signals

**How it showed.** `SIGTSTP`, `SIGTTIN`, `SIGTTOU`, `SIGCONT`, `SIGWINCH` and `SIGCHLD` to the pid of `ahead run` never reach the command, with
`--wait` either. After `kill -TSTP`, `ahead run` alone is stopped. The other 53 signals that were tried arrive once.

**Cause.** By the code: `Signals` (`supervisor/start/front.cc`) leaves five of them out, and `is_our_own` takes every `SIGCHLD`.

**Fix.** None yet. Take them too, pass on those that the witness has no copy of, and stop only once the command has.

**Test.** `test_a_signal_that_would_not_end_ahead_run_reaches_the_command`, an expected failure.
