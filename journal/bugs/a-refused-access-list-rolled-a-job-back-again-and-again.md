# A refused access list rolled a job back again and again

Bug: upgrade4
Found by: a tester of upgrades

**How it showed.** In a job, `cp -a` of files with access lists to servers of 0.2.0 was rolled back hundreds of times a second.

**Cause.** A refusal is remembered by the inode's number. The rollback went back to before the file was made, so the next try had another number,
and guessed again that the list would be taken.

**Fix.** After a refusal of a list or of extended attributes, such changes wait for their own verdicts for two seconds, as after a refused write.
A refused lock on a new file may go round in the same circle; that was not tried.

**Cost.** Writes and creations wait too during those two seconds.

**Test.** `test_a_job_that_copies_access_lists_to_old_servers_ends`. With five files the job often ended by luck, which was first taken for the
effect of another fix. The test now copies twenty, and counts the rollbacks.
