# A job that was ended in an outage overwrote a later save

Bug: ucore1 (open in part)
Found by: a tester of the servers under faults

**How it showed.** The link was cut, and a job ended with `echo old >result`. It was killed. A colleague then saved that file, and when the link
came back the job's write landed on top.

**Cause.** The batch lay in the connection's buffers, from where nothing can recall it. A dated batch fails if somebody has used its files since, but the
steps after a job's last look went without a date once its processes had exited.

**Fix.** A batch that overwrites or truncates an older file has its date in that case too, just as if a process were still running. If it is late and the job lives, it is
sent again with none. If the job is dead, it is dropped.

**Still open.** Steps with no date: that second try, those of a job that has paused its dating, and those of a process with no checkpoint. They cannot be
given one, since a colleague who polls would then keep them from ever being saved. The mount's [expiry](../../docs/internals/protocol.md#expiry) on every batch would only
shorten the time, since `SIGKILL` does not wait for it, and would have long queues sent several times. We did not build that.

We also tried dating a last rename, removal or change of mode. But colleagues poll for what is published by a rename, so that was late, and no longer went
behind a batch for another volume without waiting for its verdict. `test_leases_and_order.py` needs that it does.

**Cost.** A round trip at the end of a job, if a colleague has just read what it overwrites, or if its date is of another sequencer.

**Test.** `tests/system/jobs/test_ended_jobs.py`, whose last test is the expected failure.
