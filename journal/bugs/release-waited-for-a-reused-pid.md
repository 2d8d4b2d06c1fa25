# Held output waited for a pid that had been used again

Bug: signals4
Found by: a developer who was fixing or testing that area

**How it showed.** With few pids to go round, a job hung for good with nothing unconfirmed. It showed once r13 was fixed.

**Cause.** Before it releases a batch, the supervisor waits for some killed checkpoints to die. It waited by pid, and one had been
reaped already and its pid given to a living process of the job.

**Fix.** It checks under the job's lock that the pid is still a killed checkpoint's, and waits on a pidfd.

**Cost.** None.

**Test.** `test_relays_and_checkpoints_do_not_use_up_a_programs_pids` in `tests/system/processes/test_process_groups.py`.
