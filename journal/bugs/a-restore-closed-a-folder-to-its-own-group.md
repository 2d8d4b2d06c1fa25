# A restore closed a folder to its own group

Bug: wall1
Found by: a tester of the fixes to the operator's tools

**How it showed.** `teams` had mode 750 and a volume below it. After the root volume's scheduled snapshot, one more user was added with `setfacl`. The
restore gave it mode 700, with a message that it had been closed, so its group lost all below it. A `chown` since the snapshot does the same, and by
the code gives the folder to root.

**Cause.** Read in the code: `Restorer::as_wall` takes any difference in list, owner or group for a closing, unless the later mode lets everybody
through.

**Fix.** A folder stays as the snapshot has it unless that grants somebody more than the later list does. A new owner alone no longer shuts out the
group.

**Cost.** None.

**Test.** `test_a_restore_shuts_out_nobody_who_could_enter_a_folder_at_both_moments` in `test_changes_between_copies.py`.
