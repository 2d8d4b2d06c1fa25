# A user's names kept a backup from being restored

Bug: s19
Found by: the review that listed the bugs

**How it showed.** After `touch .ahead-restore .ahead-restore.old` a backup verified, but could never be restored.

**Cause.** The restore made room for its own folder by adding `.old`, without looking whether that was free.

**Fix.** Such a name is restored under one that holds the backup's fingerprint, and gets its own back in the last batch. Only
`.snapshot`, in a volume that has snapshots by then, gets another: the first that is free. A progress folder is known by its
owner, mode and records, so that nobody can stop backups by renaming a folder of root's.

**Cost.** One more commit for each volume.

**Test.** `test_no_names_of_a_users_keep_a_backup_from_being_restored` in `tests/system/security/test_hostile_names.py`, and
`tests/system/backup/test_restores.py`.
