# A receive of all spun for ever after another thread's close

Bug: jobsb1
Found by: a tester of the first fixes

**How it showed.** A thread had taken some bytes in `recv` with `MSG_WAITALL`, and another closed the number. The process hung,
and only `SIGKILL` ended it. A blocked `splice` took the bytes of whatever file got the number next.

**Cause.** The fix of r8 has a call start over with a duplicate. This one cannot start over, so it tried again and again with
the old number. `splice` was not covered.

**Fix.** The receive goes on with the duplicate. The source of `splice` and `tee`, and the socket of `recvmmsg`, are kept like
those of a read.

**Cost.** None.

**Test.** `test_a_receive_of_all_goes_on_when_another_thread_closes_the_number` and
`test_a_splice_keeps_its_source_when_another_thread_closes_the_number` in `tests/system/processes/test_disturbed_calls.py`.
