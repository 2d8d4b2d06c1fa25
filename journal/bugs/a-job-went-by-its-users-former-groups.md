# A job went by its user's former groups

Bug: p2
Found by: the review that listed the bugs

**How it showed.** A user joined or left a group while their link was cut. Long afterwards a job was refused that group's file, or
shown its cached content, and the servers confirmed that.

**Cause.** The client judges rights by the groups that it last heard of, and guessed only the inode's version. The mount too judged
some opens before it waited for the servers, and not again.

**Fix.** The daemon numbers the generations of the user's groups, and a job's batch says which it went by. Each time the batch is
sent, it names the groups that have changed since. The sequencer, or that of another volume, then takes a guess of the access or
attributes of such a group's inode as wrong. That rolls back only processes that used those files. If the primary group has changed,
or one that the job has tried to give to a file, every such guess is wrong. A job that has not yet heard of the newest generation
uses no lease. The mount judges again after it has waited.

The client could not just fail those batches itself, since one that was on its way may have been applied.

**Cost.** Two added fields in `Batch`, which an older server ignores. On a shared host, a process whose group is not its user's primary one
confirms the folder before each file that it makes on the mount.

**Test.** `test_a_job_goes_by_the_groups_that_its_user_has_when_the_link_is_back` in `test_regressions_from_recorded_histories.py`, and `test_changed_groups.py`.
