# A symlink named .snapshot stopped an import

Bug: copy10
Found by: a tester of the operator's tools

**How it showed.** A filer's top had the symlink `.snapshot`, leading to `.zfs/snapshot`, and the destination was the root of a volume that had
snapshots. Each run ended at once with ".snapshot: File exists", and copied nothing below. `--exclude /.snapshot` should get round it.

**Cause.** `is_filers_snapshots` in `src/tools/transfer/exclusions.cc` leaves out only folders. The share's listing hides its own `.snapshot`, so the
import creates the name, and the refusal ends the conveyor.

**Fix.** Where the destination keeps that name for its snapshots, a symlink of that name is left out with the usual warning. A file of that name is
reported as an error, and the rest is copied.

**Cost.** None that was measured.

**Test.** `test_a_symlink_named_snapshot_does_not_stop_an_import` in `test_corners_of_backups_and_copies.py`.
