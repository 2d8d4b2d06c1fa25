# An unreadable file stopped the clearing of backups

Bug: upgrade7
Found by: a tester of upgrades

**How it showed.** A folder with a `.needed-by` of 0.2.0 and another user's log grew by a full backup every week.

**Cause.** Turning that list into notes gave up at the first file that it could not open, and the clearing with it.

**Fix.** Such a file keeps a copy of the list, under its inode number, until it can be read. Merely skipping it would have forgotten who needs it, if
it is a backup.

**Cost.** One small file for each.

**Test.** `test_a_folder_of_backups_from_0_2_is_still_cleared`.
