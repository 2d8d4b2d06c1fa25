# A restore opened the way to a young volume

Bug: copy12
Found by: a tester of the operator's tools

**How it showed.** After the root volume's daily snapshot, `teams` was closed with `chmod 700`, and the volume `teams/chip` was made and filled. A
backup's credentials saved the root volume from that snapshot, and the new one as it was. After the restore `teams` had mode 755, and any user read
files that they could never reach before.

**Cause.** `Restorer::name_for` in `src/tools/admin/restorer.cc` takes the snapshot's folder with its older rights. The newer ones, which the backup
has in `BackupVolume::above`, are used only for a folder that the snapshot lacks. By the code, the same goes for new files of an older volume that is
read at a later moment than the one above it.

**Fix.** None yet. Give each folder on the way to a volume no more rights than it has in both places, and say so if they differ.

**Test.** `test_a_young_volume_is_restored_behind_the_folder_that_closed_it` in `test_corners_of_backups_and_copies.py`.
