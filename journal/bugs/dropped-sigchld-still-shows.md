# A SIGCHLD that was dropped still showed

Bug: jobsb7
Found by: a tester of the first fixes

**How it showed.** Under `SA_NOCLDSTOP` a child's stop made a signalfd readable with nothing to read, ended a blocked write short,
and started a sleep over. An exit under a wrong guess made a signalfd readable too, and the parent could print that.

**Cause.** The real signal was sent all the same, and was dropped only as it was taken. A poll learned of it without depending on
the child.

**Fix.** The job's table knows the flag, and a stop then sends nothing. A poll that finds something ready while a signalfd could
see a pending `SIGCHLD` looks at the news, which makes it depend on the child, and takes the signal away if there is none.

**Cost.** A process that has running children waits for its guesses before it asks for `SA_NOCLDSTOP`.

**Test.** `test_a_sigchld_that_will_be_dropped_does_not_make_a_signalfd_readable` and the two after it, in
`tests/system/processes/test_disturbed_calls.py`.
