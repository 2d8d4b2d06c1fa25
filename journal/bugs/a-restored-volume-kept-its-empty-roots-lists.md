# A restored volume kept its empty root's access lists

Bug: rights5
Found by: a tester of rights

**How it showed.** A user whom the empty volume's list named could read all that `restore --volume` put there.

**Cause.** A restore sets only the lists that the backup has, and the root is the one inode that it does not make.

**Fix.** The batch that closes the root also removes its lists and xattrs. Doing that among the restore's other mutations would have changed their
count, by which an interrupted restore resumes.

**Cost.** None.

**Test.** `test_a_restored_volume_has_only_the_lists_of_its_backup`.
