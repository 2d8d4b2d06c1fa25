# A volume that had survived kept a restore from ending

Bug: copy8
Found by: a tester of the operator's tools

**How it showed.** Group 1's single server was emptied and founded again, and the backup restored, as recovery.md says. A volume on group 2 had
survived. Each restore exited with 1, and advised moving away what is in that volume, which is newer than the backup. Its marker stayed, so every
backup refused the share as half restored, though all was there. Removing the marker by hand ends that, which the message calls giving the restore up.

**Cause.** `ShareRestore::run` in `src/tools/admin/restore.cc` cannot tell a survivor from a place that users have filled, passes it over, and so
never comes to `remove_marker`. By the code, a lost volume inside the survivor is passed over too.

**Fix.** None yet. Count a volume as done if it has the backup's number, has files, and was not made by this restore; say that it was kept. Have
recovery.md name `--volume` for a share with several groups.

**Test.** `test_a_share_is_backed_up_again_after_its_first_server_was_emptied_and_restored` in `test_corners_of_backups_and_copies.py`.
