# Real-time signals to a job's group were lost in rollbacks

Bug: reout8
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** Of 2,000 real-time signals to the process group of a job that was often rolled back, 7 to 25 never arrived. All did if
they were sent to `ahead run` alone.

**Cause.** A resumed checkpoint drops one pending signal for each that the rollback delivers again, taking it for its own copy. It has no copy of those that were pending when it was
forked. So it dropped signals that had come after the old process had left the group, and that nobody else had.

**Fix.** A process that has had a real-time signal by `kill`, or has one pending, takes no more checkpoints: [the design](../copies-of-group-signals.md).

**Tried and failed.** Refusing a checkpoint only while such a signal was pending. Three runs had not ended after 100 s, probably since each attempt at a checkpoint went through every pending signal.

**Cost.** Such a process waits at each guess from then on. `sigqueue` and timers cannot reach a group, and cost nothing.

**Test.** `test_real_time_signals_to_a_jobs_group_all_arrive_through_rollbacks`.
It used to read each of its 100 contended headers 20 times. With the wait it passed so, but took 81 s of the 100 allowed. It now reads each once, takes 10 s, and failed 4 runs of 5 without the fix.
