# An outsider's signal was lost with one that a wrong guess had raised

Bug: k7
Found by: the review that listed the bugs

**How it showed.** A process blocked `SIGUSR1` and was sent it under a wrong guess, by itself or by another of the job's. An
outsider then sent it too, and after the rollback none was pending.

**Cause.** The kernel keeps one of each standard signal, with its first sender. The rollback took that for the job's own, and
dropped it. Nothing tells that a second has been merged.

**Fix.** A process raises a standard signal that it blocks only once its guesses are confirmed, unless it is asleep in a call that
takes that signal at once. One that is not blocked is still pending for the microseconds until it is delivered.

**Cost.** A round trip for such a signal, if there are open guesses. Real-time signals queue, and do not wait.

**Test.** `test_an_outsiders_signal_survives_the_rollback_of_one_with_its_number` in `tests/system/processes/test_outsiders_signals.py`.
