# Calls on another process missed it, or were undone

Bug: r11
Found by: the review that listed the bugs

**How it showed.** `sigqueue` to a living process gave `ESRCH`. `renice`, `taskset`, `prlimit` and `process_vm_writev`
succeeded, and were then silently undone.

**Cause.** The target's real pid was looked up before the caller waited, and only the caller's guesses were waited for. A
rollback of the target replaced its real process.

**Fix.** The pid is checked again under the job's lock, where a signal is also sent. Any other call retires the target's
checkpoint, waits for its guesses, and is made again if the target has gone back.

**Cost.** A round trip if the target has open guesses.

**Test.** `test_a_call_on_another_process_reaches_it_though_it_goes_back_meanwhile` in `tests/system/processes/test_process_groups.py`;
`test_a_change_to_another_process_outlasts_that_ones_rollback` in `tests/system/processes/test_process_groups.py`.
