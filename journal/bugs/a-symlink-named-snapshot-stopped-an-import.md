# A symlink named .snapshot stopped an import

Bug: copy10
Found by: a tester of the operator's tools

**How it showed.** A filer's top had the symlink `.snapshot`, leading to `.zfs/snapshot`, and the destination was the root of a volume that had
snapshots. Each run ended at once with ".snapshot: File exists", and copied nothing below. `--exclude /.snapshot` should get round it.

**Cause.** `is_filers_snapshots` in `src/tools/transfer/exclusions.cc` leaves out only folders. The share's listing hides its own `.snapshot`, so the
import creates the name, and the refusal ends the conveyor.

**Fix.** None yet. Leave out any entry of that name whose copy would lie in a volume's root, with the usual warning.

**Test.** `test_a_symlink_named_snapshot_does_not_stop_an_import` in `test_corners_of_backups_and_copies.py`.
