# A backup believed a short listing

Bug: admin2
Found by: a developer who was fixing or testing that area

**How it showed.** A server that could not read all of a folder gave a backup that lacked those names, verified, and replaced the
good one.

**Cause.** Nothing compared a folder's pages with the count in its inode, and `backup` did not check what it had written.

**Fix.** `verify-backup` compares them, and `backup` makes every check but the checksums before it replaces anything. A backup now
says which names it left out on purpose. One of 0.2 does not, so there only the names of files can be counted. `restore` brings
back what such a backup has, and then fails.

**Cost.** `backup` reads its own lists again, and needs as much memory for that as `restore`. Added fields in the backup, which
older releases ignore.

**Test.** `test_a_backup_with_a_short_listing_does_not_verify_and_the_rest_is_restored` in `tests/system/backup/test_backup_chains.py`.
