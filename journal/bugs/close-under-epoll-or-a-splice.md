# Closing a number under epoll_wait, or the target of a splice

Bug: jobsb6

**How it showed.** A thread is blocked in `epoll_wait`, or in `splice`, and another closes the set or the target. The wait fails
with `EBADF`, and the splice writes to whatever has the number by then.

**Cause.** These calls start over by number. The fix of r8 keeps only the first argument of calls that move bytes.

**Fix.** None yet. It needs a duplicate for each descriptor of a call.

**Cost.** None.

**Test.** `test_these_too_keep_a_description_when_another_thread_closes_the_number` in `tests/system/test_disturbed_calls.py`.
