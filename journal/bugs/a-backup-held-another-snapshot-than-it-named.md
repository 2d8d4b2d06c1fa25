# A backup held another snapshot than it named

Bug: copy6
Found by: a tester of the operator's tools

**How it showed.** `ahead backup --snapshot release` was held up before it read the volume, as it is by the volumes before that one. The snapshot was
deleted, and later ones came round to its slot. The backup said that it was read from `release`, with that one's time, and exited with 0, but held the
later snapshot's files. That takes 125 snapshots after the named one, less the older ones that are still kept: so 25 after its deletion under `--keep
100`, and fewer beside other schedules.

**Cause.** `BackupSource::add_to` in `src/tools/admin/backup_commands.cc` names the snapshot only by its slot, and nothing compares `snapshot_id_of`
the root that comes back with `snapshot_.id`.

**Fix.** Once a volume has been read, the backup fails unless its snapshot still stands.

**Cost.** A round trip for each volume.

**Test.** `test_a_backup_of_a_snapshot_that_is_deleted_meanwhile_holds_no_other` in `test_corners_of_backups_and_copies.py`.
