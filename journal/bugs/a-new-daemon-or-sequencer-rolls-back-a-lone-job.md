# A new daemon or sequencer rolls back a job that is alone (open)

Bug: rejoin1, known22
Found by: the audit of the promises

**How it showed.** A process that has seen the time of its unsaved edit is rolled back, though no colleague has read the file. Its answers are right.
In 90 s of the audit with 16 kills of daemons, two bystanders were undone.

**Cause.** The sequencer must restamp an edit unless it knows that nobody else has read the file since. From reading the code, it lacks that knowledge in three ways:

| After | What it must assume |
|---|---|
| A new daemon | The job's former stream is a colleague's |
| A killed daemon that had read leases | Any program of that client may have read under them until they ran out |
| A failover or a move | Everything that is not private to the job was read, since the times of reads were only in memory |

**Fix.** None yet, and none was built. The first needs `FenceStream` to name the successor, which is a new version of the protocol. To guess the successor would be wrong, since
another job of that client may truly have read the file. The second needs the new daemon to report the dead one's uses of its leases. A move could hand the times of reads over, but a failover could have them only if every read were logged.
Until the first two are done, the audit counts a bystander that is undone while its daemon is replaced, and does not fail.

**Test.** `test_a_jobs_own_read_does_not_make_its_edit_late` and `test_a_job_that_is_alone_on_the_share_is_not_rolled_back_by_a_new_sequencer` are expected failures.
