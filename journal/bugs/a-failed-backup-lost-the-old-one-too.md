# A backup that failed at its end lost the old one too

Bug: tools11
Found by: a tester of the operator's tools

**How it showed.** After a failed sync or a kill between two renames, nothing had the backup's name. The next backup into that folder cleared the old
one away.

**Cause.** The old backup was renamed aside before the new one took its name. The failure then removed the new one, and clearing never asked whether a
replaced backup had a successor.

**Fix.** The old one gets its second name by a hard link, so one rename replaces it. A disk without hard links still needs two. So a new backup that
is whole is no longer removed after a failure, and a replaced one stays until it has a successor.

**Cost.** A `.base-` file whose successor was deleted by hand stays until that name is used again.

**Test.** `test_a_backup_that_fails_at_its_end_leaves_the_old_one_or_the_new`.
