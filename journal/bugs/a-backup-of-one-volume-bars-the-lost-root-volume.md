# Restoring a backup of one volume bars the lost root volume

Bug: closing2
Found by: a tester of the fix for [a barred root volume](restoring-a-lost-volume-first-barred-the-root-volume.md)

**How it showed.** Each volume had a backup of its own, and group 1 lost its disks. Once another volume was restored, the root volume's restore said that the share was not empty.

**Cause.** Read in the code: `ShareRestore::check_root_is_not_lost` checks nothing if the backup lacks the root volume.

**Fix.** `is_root_lost` needs no backup of the root, and `volume create` and `volume list` use it too: see [restores-that-ask](../restores-that-ask.md).

**Test.** `test_restores_from_backups_of_one_volume.py`.
