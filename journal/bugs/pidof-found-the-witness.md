# A signal to all that pidof found never reached the command

Bug: reout2
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `kill $(pidof /usr/bin/ahead)` had no effect, with or without `--wait`. The job ran on and returned 0. `pidof ahead`
worked. 0.3.0 does not have this bug.

**Cause.** From reading the code: The witness in `start/group_witness.cc` has another name but the same executable. It gets the signal too,
which then counts as the whole group's, and is not passed on.

**Fix.** None yet. Have the witness execute another file.

**Test.** `test_a_signal_to_all_that_pidof_finds_reaches_the_command`.
