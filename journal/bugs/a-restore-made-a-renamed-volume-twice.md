# A restore made a renamed volume twice

Bug: rescue3
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. It exited with 0. A renamed survivor had a twin
at its old path, with old files and rights. A renamed volume of group 1 stayed lost, so backups and fsck failed.

**Cause.** Read in the code: `ShareRestore::find_or_create` goes by the path alone, though the table has the number.

**Fix.** `BackupChain::follow_renamings` gives each of the backup's volumes, and those below it, the path that its number has in the table, if that entry
has been through a renaming and lies in the same folder. A whole restore does that first, and so does `--volume` with a path that the backup lacks.

**Cost.** A whole restore waits once more, for up to `--patience`, for a group that is down and has not given the table back.

**What is left.** A volume is not followed to a path that another has in the backup, since that one might then have no place.

**Test.** `test_a_volume_that_was_renamed_since_the_backup_is_there_once` in `test_restores_beside_survivors.py`, and the one after it.
