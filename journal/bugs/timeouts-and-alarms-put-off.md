# Checkpoints put off timeouts, and rollbacks alarms

Bug: r22
Found by: the review that listed the bugs

**How it showed.** `sigtimedwait` never timed out while another thread took checkpoints, and an alarm of three seconds had not
rung after five.

**Cause.** A call that the runtime's own signal had interrupted was made again with its whole timeout. A rollback set each timer
to what had been left at the checkpoint.

**Fix.** Both take off the time that has passed. A timer that is overdue rings at once, as it would have during a call that
waited.

**Cost.** None.

**Test.** `test_a_timeout_ends_while_another_thread_takes_checkpoints` in `tests/system/processes/test_interrupted_calls.py`;
`test_an_alarm_is_not_put_off_by_a_rollback` in `tests/system/processes/test_interrupted_calls.py`.
