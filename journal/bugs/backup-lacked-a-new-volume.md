# A backup lacked a volume that was made as it began

Bug: tops7
Found by: a tester of the operator's tools

**How it showed.** A volume was made, and files were moved into it, while an incremental backup was reading its chain. The
backup succeeded, and had those files nowhere.

**Cause.** The volumes were listed before that reading, and the snapshots taken after it.

**Fix.** They are listed again once the snapshots have been taken. If there is a new one, the backup begins again.

**Cost.** That backup reads its chain twice.

**Test.** `test_a_backup_holds_a_volume_that_is_made_before_its_snapshots`.
