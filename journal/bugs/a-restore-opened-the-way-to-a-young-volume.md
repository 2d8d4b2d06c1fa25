# A restore opened the way to a young volume

Bug: copy12
Found by: a tester of the operator's tools

**How it showed.** After the root volume's daily snapshot, `teams` was closed with `chmod 700`, and the volume `teams/chip` was made and filled. A
backup's credentials saved the root volume from that snapshot, and the new one as it was. After the restore `teams` had mode 755, and any user read
files that they could never reach before.

**Cause.** `Restorer::name_for` in `src/tools/backup/restorer.cc` takes the snapshot's folder with its older rights. The newer ones, which the backup
has in `BackupVolume::above`, are used only for a folder that the snapshot lacks. By the code, the same goes for new files of an older volume that is
read at a later moment than the one above it.

**Fix.** A folder on the way to a volume is compared with what it was when the backup ran. If it then let fewer people through, it is restored no more
open than that, with a message. Where owner, group or list differ, it is closed to all but its owner.

**Cost.** None that was measured.

**Test.** `test_a_young_volume_is_restored_behind_the_folder_that_closed_it` in `test_corners_of_backups_and_copies.py`.
