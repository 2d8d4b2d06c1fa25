# A signal to all that pidof found never reached the command

Bug: reout2
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `kill $(pidof /usr/bin/ahead)` had no effect, with or without `--wait`. The job ran on and returned 0. `pidof ahead`
worked. 0.3.0 does not have this bug.

**Cause.** The witness in `start/group_witness.cc` had another name but the same executable. It got the signal too, which then counted as
the whole group's, and was not passed on.

**Fix.** The witness executes `ahead-runtime --witness`, under its old name.

**Tried and rejected.** On paper: a witness that is not dumpable hides its executable from users, but not from root.

**Cost.** One `execve` for each job, which the command does not wait for.

**Test.** `test_a_signal_to_all_that_pidof_finds_reaches_the_command`.

**Elsewhere.** On a kernel without `close_range`, such as RHEL 8's, the witness had kept both ends of its own socket, so it never ended and held the job's
output open. Two tests of `test_older_kernels.py` showed that. The `execve` closes that socket, and they pass.
