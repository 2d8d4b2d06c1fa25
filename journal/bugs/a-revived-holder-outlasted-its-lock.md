# A holder that a rollback had brought back outlasted its lock

Bug: outage5
Found by: a tester of outages

**How it showed.** Two workers shared a `flock`. One ended on a wrong guess and was brought back. After a restart of the daemon it went on without the lock, and overwrote the next holder's update.

**Cause.** The supervisor inferred who held a lock from the job's speculative tables. The other worker's exit had taken the lock out of those, and the rollback did not put it back.

**Fix.** The supervisor applies the locks of each batch that has passed, with the servers' own functions, and goes by that. It looks again once the new daemon has said which unanswered batches were saved.
A voided unlock also makes the job unsure of its locks, since reads under a lease ask the same tables.

**Cost.** Once a job has locked anything, each of its batches is read once more.

**Test.** `test_a_holder_that_a_rollback_has_brought_back_does_not_outlast_its_lock`.
