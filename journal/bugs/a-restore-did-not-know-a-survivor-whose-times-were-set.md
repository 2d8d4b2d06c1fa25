# A restore did not know a survivor whose times were set

Bug: rescue4
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. After the backup, `cp -a tree/. VOLUME` had run.
Each restore said to move the survivor's files away, and its marker stopped every backup.

**Cause.** Read in the code: `ShareRestore::has_survived` knows a volume by its root's time of access, which programs set.

**Fix.** A survivor has the id of the backup's share until the restore gives it its name. The restore looks for that first, and records it in its
marker, for a later run. The time of access is still used for a survivor that something else has named, or if the backup is of an earlier share.

**Cost.** A few more requests for each volume that the table has.

**Test.** `test_a_restore_ends_though_a_tree_was_copied_to_a_survivors_root` in `test_restores_beside_survivors.py`.

Looking for survivors first cost a resumed restore several connections for each volume that it had finished. The test that kills a restore after every message then took 62 s, against 31 s on f3797b30,
and ran out of time on a busy machine. A volume that this restore has begun is now not asked, which gives 48 s.
