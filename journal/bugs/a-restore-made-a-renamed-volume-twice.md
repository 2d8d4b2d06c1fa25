# A restore made a renamed volume twice

Bug: rescue3
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. It exited with 0. A renamed survivor had a twin
at its old path, with old files and rights. A renamed volume of group 1 stayed lost, so backups and fsck failed.

**Cause.** Read in the code: `ShareRestore::find_or_create` goes by the path alone, though the table has the number.

**Fix.** 7ce8850e gave each of the backup's volumes the path that its number has in the table. That passed, but [took strangers for the backup's volumes](a-restore-takes-another-renamed-volume-for-the-backups.md), and was undone.
A restore now follows a volume only where a share's id proves it the same, and otherwise asks: see [restores-that-ask](../restores-that-ask.md).

**Test.** `test_a_volume_that_was_renamed_since_the_backup_is_there_once` in `test_restores_beside_survivors.py`.
