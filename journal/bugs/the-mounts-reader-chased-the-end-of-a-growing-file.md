# The mount's reader chased the end of a growing file

Bug: pages3
Found by: the author of the same [fix for jobs](../facts-that-keep-changing.md)

**How it showed.** A colleague appended to a log of 3 MB every 5 ms. A reader at 100 ms sometimes needed more than eight reads to meet its end.

**Cause.** The news of a large file comes without its bytes. So each read of the last block takes a round trip, during which more news moves the end.

**Fix.** If a file has grown while the mount fetched part of it, its news is kept from the cache for a second and three round trips, as for a job. The check of open files, once a second,
still brings what is new, and so do an `open` and a lock. A watcher must find the bytes that it is told of, so the inode of an open file is fetched before such an event, if the cache lacks it.

**Cost.** `tail -f` of such a log shows it in steps of a second.

**What remains.** A watch on the file brings the chase back.

**Wrong guesses.** This had been put off because `tail -f` would miss its last line. The regular check has since removed that reason.

**Test.** `test_a_reader_reaches_the_end_of_a_log_that_grows_faster_than_the_round_trip`.
