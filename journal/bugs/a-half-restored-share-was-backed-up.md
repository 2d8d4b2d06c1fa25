# A half-restored share was backed up as whole

Bug: sops13
Found by: a tester of the operator's tools

**How it showed.** `ahead backup` succeeded after a restore had stopped between two volumes, and from a snapshot that had been taken during
a restore. Meanwhile the good backups were being replaced.

**Cause.** It looked only for one volume's folder of progress, and only in the live root.

**Fix.** It also looks for the marker of a whole restore, and for both in the snapshot that it reads.

**Cost.** After a restore that has passed a volume over, backups of the whole share fail until that is finished, or the marker is removed.
The message names it.

**Test.** The two tests `test_no_backup_is_made_of_...` in `test_restores_of_volumes.py`.
