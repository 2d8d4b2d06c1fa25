# An export verified pages that the disk had failed

Bug: review5
Found by: a review of the code against what it stands on

**How it showed.** The first export said that its sync had failed. The second said "Verified", and the files on the disk were zeros.

**Cause.** After a failed write-back Linux keeps the pages, marked clean, and reports the error once. The files already had their final modes, so
nothing marked them as doubtful.

**Fix.** A file gets its final mode only after a `syncfs` has succeeded, and a copy's pages are dropped before it is compared. The user's own
unfinished file is copied anew if it differs. That was not enough at first: reading the failed blocks gave `EIO`, not zeros, so one that cannot be
read is copied anew too. Each file system under the destination is synced, through a descriptor that was opened before the first write, since a later
one misses an error that another program has been told.

**Cost.** A `syncfs` for every 32 MiB, and verifying reads from the disk. The time was not measured.

**Test.** `test_an_export_that_is_run_again_after_a_failed_sync_is_on_the_disk`.
