# Real-time signals to a job's group were lost in rollbacks

Bug: reout8
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** Of 2,000 real-time signals to the process group of a job that was often rolled back, 7 to 25 never arrived. All did if
they were sent to `ahead run` alone.

**Cause.** From reading the code: probably one that comes while the old process is ending reaches only its checkpoint, where `drop_copy()`
in `kernel/signal_log.cc` takes it for the copy of a logged one. The supervisor sends none, since the group has had it.

**Fix.** None yet. Drop only the copies of signals that were sent after the checkpoint was made. Those that were pending then have none, and the
kernel does not say how many they were. So a process with a pending real-time signal could wait instead of being cloned. That is untried.

**Test.** `test_real_time_signals_to_a_jobs_group_all_arrive_through_rollbacks`.
