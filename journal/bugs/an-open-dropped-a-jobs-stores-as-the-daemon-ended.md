# An open dropped a job's stores as the daemon ended (open)

Bug: remap1, remap2
Found by: records of jobs with mappings, under restarts of their daemons

**How it showed.** A job filled a mapping and renamed its file, while its daemon was killed. It ended with 0, and all but the first page of its stores were lost (remap1).
In another record, 5 jobs ended with 125 in 23 kills: 3 since a colleague had changed the very bytes, and 2 since stores "may have gone".
A job also ends with 125 if the new daemon stops before a writable mapping has moved (remap2). A load that is waiting for its page gets `SIGBUS` if the daemon is stopped.

**Cause.** An `open` that drops a file's pages writes back each dirty one first. Once the daemon has gone that fails, and the kernel drops them all the same.
A mapper counts its pages only when it comes to a standstill, so it misses those that have gone by then.
To repeat it: store to 400 KiB over a link of 100 ms, open the file on the same mount, stop the mapper, and kill or stop the daemon while that `open` waits.

**Fix.** None yet. An error cannot be exact, since nothing says whether a page that has gone was dirty.

**Tries.** The job ended if a page was gone whose write-back `GivenPages` knew to be unfinished. That stopped the loss in the case above.
But `test_each_write_beside_a_jobs_stores_is_shown_at_once_and_saved_once_across_restarts` then ended with 125, in its one run, so it was not kept.
Bringing the record's copy of that page along would not restore the later ones.
Making the access again after `SIGBUS`, once on each new mount, passed a test of that case. It was not tried under load, and not kept.
For remap2, a mapper could wait for the next mount by its path, but that may be of another share.

The daemon saved the pages before it answered an `OPEN` that would drop them. That changed nothing, in 40 runs: the opener's stack showed that the drop comes earlier, in `fuse_dentry_revalidate`,
as the look-up's answer changes the file's attributes. So, from reading, a `stat` can do it too. The pages would have to be saved before each such answer, and stores made meanwhile would still be lost.

**Test.** `test_no_rename_follows_the_loss_of_stores_that_an_open_was_dropping`, for remap1. It showed the loss in 40 runs of 40.

**Since then** the job infers nothing, and [one rule](../never-guess-a-dead-mount.md) has ended what was left of this.
