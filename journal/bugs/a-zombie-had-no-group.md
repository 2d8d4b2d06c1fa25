# A zombie had no process group, and dash lost pipelines

Bug: r6
Found by: the review that listed the bugs

**How it showed.** With no fault, an interactive dash lost 25 of 40 pipelines to "Cannot set tty process group". For a zombie,
`getpgid`, `getsid` and `killpg` gave `ESRCH`, and `killpg` found groups whose members had all been waited for.

**Cause.** The real process is reaped at once, and questions about groups went to the kernel, which knows no zombies of the
job's but counts its checkpoints.

**Fix.** For members that have ended, the job's table answers. A process that joins a group of zombies has a new real group made
for it, by a child that lasts only for that moment.

**Cost.** One fork for such a join.

**Test.** `test_a_process_group_lasts_exactly_until_its_last_member_is_waited_for` in `tests/system/processes/test_process_groups.py`.
