# A restore opened the share's root above a young volume

Bug: wall3
Found by: a tester of the fixes to the operator's tools

**How it showed.** After the root volume's scheduled snapshot, the share's root got mode 700, and a volume was made and filled. After the restore any
user could read that volume.

**Cause.** Read in the code: `Restorer::fill_root` takes a later state from `BackupVolume::above` only for `depth > 0`, so `as_wall` has none for the
share's root.

**Fix.** None yet. Record the root's rights when the backup runs, and compare them as for any folder on the way.

**Test.** `test_a_young_volume_is_restored_behind_the_shares_root_that_closed_it` in `test_changes_between_copies.py`.
