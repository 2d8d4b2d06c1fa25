# Restoring a lost volume first barred the root volume

Bug: rescue5
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, and group 2 survived. `ahead volume list` called the empty root volume served, and advised `restore
--volume` for another. After that, a whole restore and `--volume /` both said that the share is not empty, and backups of the empty root succeeded.

**Cause.** Read in the code: `ShareRestore::check_empty` counts the name that the first command has put in the root.

**Fix.** A root that is empty though the table has volumes has been lost. `ShareRestore::check_root_is_not_lost` then refuses any other volume, and says
what to run, unless the root has the backup's time, as after its own restore. Filling a root that already has pinned folders was not tried.

**Cost.** An urgent volume must wait for the root volume.

**What is left.** `ahead volume list` still calls that root served, and `ahead volume create` can still put a name in it.

**Test.** `test_the_root_volume_is_restored_after_the_one_that_was_called_lost` in `test_restores_beside_survivors.py`, and the one after it.
