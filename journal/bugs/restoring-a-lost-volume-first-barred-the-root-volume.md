# Restoring a lost volume first barred the root volume

Bug: rescue5
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, and group 2 survived. `ahead volume list` called the empty root volume served, and advised `restore
--volume` for another. After that, a whole restore and `--volume /` both said that the share is not empty, and backups of the empty root succeeded.

**Cause.** Read in the code: `ShareRestore::check_empty` counts the name that the first command has put in the root.

**Fix.** None yet: it is open.

**Test.** `test_the_root_volume_is_restored_after_the_one_that_was_called_lost` in `test_restores_beside_survivors.py`.
