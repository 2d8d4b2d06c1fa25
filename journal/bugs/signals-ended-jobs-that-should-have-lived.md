# Signals ended jobs that should have lived

Bug: term1, term10, term14, core14
Found by: testers of a job's input and output, and of the core

**How it showed.** A hang-up in an outage killed jobs under `nohup`. Three of Ctrl-C at Python's prompt ended it on a working link. A
`SIGTERM` handler was killed after 8 s of saving to a healthy volume, while a neighbour waited for another. The other way round, one
`SIGTERM` did not end a relayed job whose reader took nothing.

**Cause.** Giving up went by the signal's arrival and by any trouble of the client's, and not by what had become of this job.

**Fix.** An ignored signal is no wish to end. But for `SIGTERM`, the job is abandoned only if the signal has ended the command and nothing
else runs. The 8 s count from when this job began to wait, and each verdict starts them afresh. Three interrupts count only if the
supervisor's pulse has stopped; asking it by message would fail just when it is stuck. What remains: the daemon does not say whose trouble
it is, so a job that spends 8 s on end in calls through the mount still takes a neighbour's for its own.

**Cost.** Three interrupts take up to 3 s if the outage has only just begun.

**Test.** `test_signals_to_a_job.py`.
