# A signal from outside passed for one that the process had raised

Bug: raised1
Found by: `simulate-job 7321730`, one of 6,000 new seeds, as "the search gave up"

**How it showed.** A blocked signal that was pending vanished in a process's second rollback, if a debugger was attached then. The simulator's kernel forbids `ptrace`, which comes to the same.

**Cause.** A checkpoint had saved a signal that the process had raised. Its clone also got one of that number from outside: a copy of one to the group, or a sibling's that the supervisor sent just after the rollback.
The two merged under the outsider's name, so the next checkpoint left the signal for the rollback to find. But `Process::raised` still had it, and without `ptrace` a rollback goes by that.

**Fix.** A resumed clone counts as raised only what it does not have pending yet. It decides under the job's lock, and before it puts its own signals back.

**Cost.** One system call and one taking of the lock for each process that is rolled back.

**Test.** `test_a_pending_signal_that_merged_in_a_checkpoint_outlasts_a_rollback_under_a_debugger`.
