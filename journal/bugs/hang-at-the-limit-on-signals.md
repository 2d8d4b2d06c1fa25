# A job hung at the limit on pending signals

Bug: e4
Found by: the review that listed the bugs

**How it showed.** At `RLIMIT_SIGPENDING` a rollback, or a checkpoint of a program with threads, hung for good.

**Cause.** The runtime wakes and freezes threads with real-time signals, and ignored `tgkill`'s `EAGAIN`.

**Fix.** A wake-up falls back on `kill`, which the limit does not stop. If a thread cannot be frozen no clone is made, and the
call waits for its verdict.

**Cost.** At that limit, a program with threads waits at each guess. One that changes the protection of shared memory
must freeze them, and ends the job with a message.

**Test.** `test_a_job_does_not_hang_when_no_more_signals_can_be_queued` in `tests/system/jobs/test_job_limits.py`.
