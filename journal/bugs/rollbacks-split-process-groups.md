# Rollbacks split process groups, and let a wrong guess show in them

Bug: r7
Found by: the review that listed the bugs

**How it showed.** After its leader's rollback, `killpg`, Ctrl-C and Ctrl-Z missed the other members of a pipeline. A process
that left its group under a wrong guess missed a signal to it, and `getpgid` showed the guess. Beyond 256 groups, the older ones
had wrong numbers.

**Cause.** A leader that went back made its group again under another real number. Making a group was no effect that others
could depend on, and only the newest pairs of known and real ids were kept.

**Fix.** A leader rejoins its group if that has members. A change of group has a stamp, which `getpgid` and `killpg` observe. A
group's ids are kept for as long as it has a member.

**Cost.** A checkpoint, at most, for a process that asks about the group of a speculative one.

**Test.** `test_a_rollback_leaves_process_groups_as_the_truth_has_them` in `tests/system/processes/test_process_groups.py`;
`test_the_groups_of_300_processes_that_went_back_can_all_be_found` in `tests/system/processes/test_process_groups.py`.
