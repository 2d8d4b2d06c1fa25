# A killed restore let the nightly backup drop a lost volume

Bug: copy11
Found by: a tester of the operator's tools

**How it showed.** A volume was lost, so `backup` refused to run. `ahead restore --volume` was killed just after it had given the volume a new root.
The volume was then neither lost nor half restored, but empty. The nightly backup to the same file exited with 0, gave no warning, and removed the
backup that was being restored, which was the volume's only copy. The volume must hold less than half of the share. The window is a few connections
long, but by the code any failure in it will do, such as an outage of either group.

**Cause.** `mend` in `src/tools/admin/volume_commands.cc` anchors the new root, and only later does `ResumableStream::begin` make `.ahead-restore`,
which is all that `BackupSource::sign_of_restore` goes by. With `--volume` there is no marker in the share's root either.

**Fix.** The root that a restore gives a lost volume is born with mode 0, and the restore's first batch there changes that. `backup` takes such a root
for a sign of an unfinished restore. So the sign comes in the same step as the root.

**Cost.** None that was measured.

**Test.** `test_the_nightly_backup_after_a_killed_restore_of_a_lost_volume_keeps_that_volume` in `test_corners_of_backups_and_copies.py`.
