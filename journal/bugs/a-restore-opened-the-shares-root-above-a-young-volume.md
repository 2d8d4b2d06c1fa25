# A restore opened the share's root above a young volume

Bug: wall3
Found by: a tester of the fixes to the operator's tools

**How it showed.** After the root volume's scheduled snapshot, the share's root got mode 700, and a volume was made and filled. After the restore any
user could read that volume.

**Cause.** Read in the code: `Restorer::fill_root` takes a later state from `BackupVolume::above` only for `depth > 0`, so `as_wall` has none for the
share's root.

**Fix.** A backup records the root's inode and lists as they are when it runs, in the added field `BackupVolume::share_root`. The restore compares them
as for any folder on the way. To put the root first in `above` would have shifted the folders that an earlier release reads there.

**Cost.** One more request for each volume of a backup. A backup that an earlier release wrote lacks the field, and is restored as before.

**Test.** `test_a_young_volume_is_restored_behind_the_shares_root_that_closed_it` and `test_a_restore_heeds_a_later_list_of_the_shares_root` in
`test_changes_between_copies.py`.
