# A job got EIO from a file that it had written part of

Bug: x4
Found by: the review that listed the bugs

**How it showed.** It wrote the header of a file that was not cached, synced a file on a slow local disk, and read the first
file's end.

**Cause.** The servers had passed the write and dropped the old tree, but the overlay keeps that until the batch's local
effects are made. Each fetch was told that the file had changed, and the thousandth gave `EIO`.

**Fix.** After eight fruitless tries on a file with unconfirmed changes, the read waits for the journal to advance and starts
counting again.

**Cost.** Such a read waits for the local disk, as it would have in a run that waited.

**Test.** `test_a_job_reads_the_rest_of_a_file_that_it_has_written_to_while_local_disk_is_slow` in
`tests/system/cache/test_cache_identity.py`.
