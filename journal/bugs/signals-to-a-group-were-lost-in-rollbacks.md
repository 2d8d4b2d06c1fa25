# Real-time signals to a job's group were lost in rollbacks

Bug: reout8
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** Of 2,000 real-time signals to the process group of a job that was often rolled back, 7 to 25 never arrived. All did if
they were sent to `ahead run` alone.

**Cause.** From reading the code: probably one that comes while the old process is ending reaches only its checkpoint, where `drop_copy()`
in `kernel/signal_log.cc` takes it for the copy of a logged one. The supervisor sends none, since the group has had it.

**Fix.** None yet. Drop only the copies of signals that were sent after the checkpoint was made. Those that were pending then have none, and the
kernel does not say how many they were.

**Tried and failed.** A process with an outsider's real-time signal pending waited instead of being cloned, and a clone expired if one came during its fork. The test then failed in nine runs
of nine, and the three that were examined had not ended after 100 s. Probably a program that waits falls behind the burst and so waits for good, while each attempt at a checkpoint goes through
every pending signal. So the cause is still unconfirmed.

**Test.** `test_real_time_signals_to_a_jobs_group_all_arrive_through_rollbacks`.
