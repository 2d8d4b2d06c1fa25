# Checkpoints and relays used up the pids

Bug: r13
Found by: the review that listed the bugs

**How it showed.** A script of ten processes failed with "Cannot fork" on a slow link, under a limit of 600 processes.

**Cause.** Each command that has ended stays as a checkpoint and a relay until its guesses are confirmed, and the kernel's
`EAGAIN` went straight to the program.

**Fix.** After `EAGAIN` the call waits until the job's checkpoints are dead, and tries again. If other processes have taken the
freed pids, nobody makes a clone until it has its answer. `EAGAIN` stands once it has come twice with no clone left. The relay of
a living process that has been rolled back still takes one pid.

**Cost.** A true `EAGAIN` comes a round trip or two later. Meanwhile the job's other processes may wait at each guess.

**Test.** `test_relays_and_checkpoints_do_not_use_up_a_programs_pids` and `test_a_program_that_does_use_up_its_pids_is_told_so` in
`tests/system/processes/test_process_groups.py`.
