# A volume that was younger than the snapshot above it could not be restored

Bug: t1
Found by: the review that listed the bugs

**How it showed.** A backup with read-only credentials verified, but its restore stopped at that volume every time.

**Cause.** The volume above was read from a snapshot that lacked the folders on the way, or had a full folder in the volume's
place.

**Fix.** The backup records the folders above each volume. The restore makes those that are missing while the volume above is
still closed, and puts what is in the way beside it. For a backup of 0.2 the missing folders are closed to all but root, with a
warning.

**Cost.** An added field in the backup, which older releases ignore.

**Test.** `tests/system/backup/test_backup_chains.py`.
