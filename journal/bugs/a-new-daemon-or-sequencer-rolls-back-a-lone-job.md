# A new daemon or sequencer rolls back a job that is alone

Bug: rejoin1, known22 (open)
Found by: the audit of the promises

**How it showed.** A process that has seen the time of its unsaved edit is rolled back, though no colleague has read the file. Its answers are right.
In 90 s of the audit with 16 kills of daemons, two bystanders were undone.

**Cause.** The sequencer must restamp an edit unless it knows that nobody else has read the file since. From reading the code, it lacked that knowledge in three ways:

| After | What it had to assume |
|---|---|
| A new daemon (rejoin1) | The job's former stream is a colleague's |
| A killed daemon that had read leases (final1) | Any program of that client may have read under them until they ran out |
| A failover or a move (known22) | Everything that is not private to the job was read, since the times of reads were only in memory |

**Fix.** For the first two, a rejoined job's batches say whose successor they are: [succession](../succession.md). That entry also prices the third, which stays.

**Test.** `test_a_jobs_own_read_does_not_make_its_edit_late`, and `SuccessionTest`. `test_a_job_that_is_alone_on_the_share_is_not_rolled_back_by_a_new_sequencer` is an expected failure.
