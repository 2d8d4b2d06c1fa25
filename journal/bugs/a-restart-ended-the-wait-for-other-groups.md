# A restart ended a new founding's wait for the other groups

Bug: historyb3
Found by: a tester of the first fixes

**How it showed.** Servers that had been founded again waited for a silent group. Once restarted they served their old table,
and so their old copy of a volume that had moved to that group.

**Cause.** Only the process remembered that it was a founder.

**Fix.** The file `data/cluster/founder` does, until the server has heard the groups and saved their table.

**Cost.** To give up on a group that is gone for good, the operator must delete that file too.

**Test.** `test_a_new_founding_waits_to_hear_what_the_other_groups_know[True]` and
`test_the_operator_can_end_the_wait_for_a_group_that_is_gone` in `test_bootstrap_after_lost_disks.py`.
