# A signal behind a dropped one did not interrupt the call

Bug: jobsb4
Found by: a tester of the first fixes

**How it showed.** A handler ran, but `pause` or `read` went on as if it had not, so a program whose handler only sets a flag
hung.

**Cause.** A dropped `SIGCHLD` takes back the `EINTR` that it has caused. The next pending signal then found the thread just
before the call.

**Fix.** The thread remembers that this call had blocked, as in runtime1, and the sleeps are among the calls that a handler then
ends. A new thread no longer inherits such memories from one that a fork has left behind.

**Cost.** None.

**Test.** `test_a_signal_behind_a_dropped_sigchld_interrupts_the_call` in `tests/system/processes/test_disturbed_calls.py`.
