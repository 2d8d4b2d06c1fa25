# Signals missed a group that had another number

Bug: procs10, procs19
Found by: a tester of processes

**How it showed.** `kill -- -PID` gave `ESRCH` for a server that had called `setsid` after a wrong guess. And `killpg` of a session that a job had
made missed the children of a plain program in it, which went on writing.

**Cause.** In both, the kernel's group has another number than the one that the sender knows: that of the later real process, or of the plain
program's launcher. A relay holds the known pid, but no signal says whether it was sent to a process or to its group.

**Fix.** The relay's group stands for the real one. A witness joins it, and a signal that reaches both goes to the whole real group. The witness's
parent stays outside, and passes on `SIGKILL` and `SIGSTOP`. Having the relay found the group and no more would have reached only the leader.

At first the stand-in ended with the leader or the plain program. It now [stays for the workers](../every-pid-is-a-relay.md#a-groups-number).

**Cost.** Two small processes for each such group. A build makes none.

**Test.** `test_outsiders_reach_the_group_that_a_process_makes_after_a_rollback`, `test_a_signal_to_a_group_reaches_the_children_of_a_plain_program`
and `test_a_signal_to_a_group_made_after_a_rollback_reaches_its_workers_and_one_to_its_leader_does_not`.
