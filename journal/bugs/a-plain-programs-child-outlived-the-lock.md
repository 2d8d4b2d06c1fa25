# A plain program's child went on writing without the job's lock

Bug: outage6
Found by: a tester of outages

**How it showed.** A job lost its lock and ended with 125. Two seconds later the child of its `setpriv` overwrote the next holder's update.

**Cause.** The supervisor's end kills only its own children. The mount fences their descendants only while the supervisor lives.

**Fix.** A supervisor that abandons its job, for any reason, first adopts orphans and kills its descendants until it finds no new one.

**What remains.** It cannot kill another user's process, such as the child of `sudo`, nor find one that had been orphaned before.

**Test.** `test_a_job_that_is_ended_for_a_lost_lock_leaves_no_child_to_write_without_it`.
