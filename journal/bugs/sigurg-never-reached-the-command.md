# SIGURG never reached the command

Bug: reout7
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** A command with a handler for `SIGURG` did not get one that was sent to `ahead run`. One to its group did arrive.

**Cause.** From reading the code: `Signals` in `start/front.cc` leaves out `SIGURG`, as it does `SIGWINCH`, `SIGCONT` and the stops.

**Fix.** `SIGURG` is passed on like any other.

**Cost.** None.

**Test.** `test_a_warning_that_is_ignored_by_default_reaches_its_handler`.
