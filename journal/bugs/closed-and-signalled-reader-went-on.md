# A reader that was closed and signalled went on reading

Bug: jobsb2
Found by: a tester of the first fixes

**How it showed.** A program closed a descriptor and signalled the thread that was blocked on it, with `SA_RESTART`. In Linux
the read then fails with `EBADF`. In a job it never ended.

**Cause.** The duplicate of r8 was given up only if the handler made a system call of its own.

**Fix.** Starting a handler gives it up.

**Cost.** None.

**Test.** `test_a_call_that_restarts_after_a_handler_finds_its_descriptor_closed` in `tests/system/processes/test_disturbed_calls.py`.
