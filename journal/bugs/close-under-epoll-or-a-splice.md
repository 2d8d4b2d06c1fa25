# Closing a number under epoll_wait, or the target of a splice

Bug: jobsb6
Found by: a tester of the first fixes

**How it showed.** A thread is blocked in `epoll_wait`, or in `splice`, and another closes the set or the target. The wait failed
with `EBADF`, and the splice wrote to whatever had the number by then. `tee` and `sendfile` did the same.

**Cause.** These calls start over by number. The fix of r8 kept only the first argument of some calls that move bytes.

**Fix.** The closing thread makes a duplicate for each of a call's two descriptors, and also for the `epoll` waits, `sendfile`,
`vmsplice` and `sendmmsg`. An `epoll` wait goes on with what is left of its timeout.

**Cost.** None.

**Test.** `test_these_too_keep_a_description_when_another_thread_closes_the_number` in `tests/system/processes/test_disturbed_calls.py`.
