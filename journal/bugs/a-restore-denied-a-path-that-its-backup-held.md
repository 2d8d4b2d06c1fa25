# A restore denied a path that its backup held

Bug: copy14
Found by: a tester of the operator's tools

**How it showed.** The root volume's snapshot had `teams/chip/alu.v`. The folder was then removed, and a volume made in its place, before a backup's
credentials saved both. `restore --path teams/chip/alu.v` said "the backup does not hold" it.

**Cause.** `find_in_backup` in `src/tools/backup/restore_path.cc` looks only in the deepest volume on the path.

**Fix.** A path that the deepest volume lacks is looked for in the volumes above it.

**Cost.** None that was measured.

**Test.** `test_a_path_is_restored_from_where_a_younger_volume_is_now` in `test_corners_of_backups_and_copies.py`.
