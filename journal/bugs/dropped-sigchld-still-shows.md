# A SIGCHLD that is dropped still shows

Bug: jobsb7

**How it showed.** Under `SA_NOCLDSTOP` a child's stop makes a signalfd readable with nothing to read, ends a blocked write
short, and starts a sleep or a poll over with its whole timeout. An exit that has been undone can do the same.

**Cause.** The real signal is sent all the same, and is dropped only as it is taken.

**Fix.** None yet. For stops, the job's table should know the flag and send nothing. For exits, polls would have to look at the
news.

**Cost.** None.

**Test.** `test_a_sigchld_that_will_be_dropped_does_not_make_a_signalfd_readable` in `tests/system/test_disturbed_calls.py`.
