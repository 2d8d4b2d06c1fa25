# Some signals to `ahead run` go no further

Bug: seat6
Found by: a tester of terminals and signals

**How it showed.** `SIGTSTP`, `SIGTTIN`, `SIGTTOU`, `SIGCONT`, `SIGWINCH` and `SIGCHLD` to the pid of `ahead run` never reach the command, with
`--wait` either. After `kill -TSTP`, `ahead run` alone is stopped. The other 53 signals that were tried arrive once.

**Cause.** By the code: `Signals` (`supervisor/start/front.cc`) leaves five of them out, and `is_our_own` takes every `SIGCHLD`.

**Fix.** `supervisor/start/signals.cc` takes them too. A stop for the whole group stops `ahead run` at once, as before, since Ctrl-Z must work while
the command waits on the mount. It is left pending until then, so that a `SIGCONT` still cancels it. A stop for `ahead run` alone is passed on, and
followed once the command has stopped, even on a guess. `ahead shell` passes on `SIGTSTP`, `SIGCONT` and `SIGWINCH` too. With a terminal of its own
it still keeps `SIGTTIN` and `SIGTTOU`, and a nested `ahead run --explain` keeps all five.

**Cost.** `ahead run` stops only at the supervisor's next look at the command.

**Test.** `test_a_signal_that_would_not_end_ahead_run_reaches_the_command`, `test_ahead_run_stops_and_continues_with_the_command_that_it_has_signalled`.
