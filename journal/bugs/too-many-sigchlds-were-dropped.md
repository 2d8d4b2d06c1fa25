# Too many SIGCHLDs were dropped

Bug: jobsb3
Found by: a tester of the first fixes

**How it showed.** With no fault, when children ended together, a signalfd was readable but had no record, so a blocking read
hung. A `SIGCHLD` that a program sent was hidden from `sigpending`, or lost.

**Cause.** The fix of r4 drops a `SIGCHLD` that has nothing new to tell. But the first child's signal may tell of the second
child, and a program's own signal may merge with one that is dropped.

**Fix.** A read of a signalfd tells the newest news again. A `SIGCHLD` that a process of the job sends to a process is news
itself.

**Cost.** A process that sends itself `SIGCHLD` first waits for its guesses.

**Test.** `test_a_readable_signalfd_has_a_record_when_children_end_together` and
`test_a_sigchld_that_a_program_sends_is_not_dropped` in `tests/system/processes/test_disturbed_calls.py`.
