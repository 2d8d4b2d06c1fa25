# A volume that had survived kept a restore from ending

Bug: copy8
Found by: a tester of the operator's tools

**How it showed.** Group 1's single server was emptied and founded again, and the backup restored, as recovery.md says. A volume on group 2 had
survived. Each restore exited with 1, and advised moving away what is in that volume, which is newer than the backup. Its marker stayed, so every
backup refused the share as half restored, though all was there. Removing the marker by hand ends that, which the message calls giving the restore up.

**Cause.** `ShareRestore::run` in `src/tools/backup/restore.cc` cannot tell a survivor from a place that users have filled, passes it over, and so
never comes to `remove_marker`. By the code, a lost volume inside the survivor is passed over too.

**Fix.** A volume that the restore has not begun, which has the backup's number, and whose root is the backup's own and no older,
has survived. It is kept, with a message, and the restore takes its marker away.
It still exits with 1, since that volume is not as the backup has it: a first version exited with 0, which an older test caught. A root is known by its time of access, which no read moves. One that has been
touched since is passed over as before.

**Cost.** None that was measured.

**Test.** `test_a_share_is_backed_up_again_after_its_first_server_was_emptied_and_restored` in `test_corners_of_backups_and_copies.py`.
