# A read on the mount failed while the cache was being deleted without a pause

Bug: lead6

Found by: the system tests, under TSan

**How it showed.** `cat` once got `ENOSPC` while a loop kept deleting the client's cache.

**Cause.** Inferred, since it did not repeat in 24 runs: the daemon checks that a fetched block's file still has its name before
it tells the reader, and gives up after 200 answers. A slow daemon can lose that race every time.

**Fix.** The mount reads through the daemon's own descriptors, so once an answer has come it needs no name. A job opens the
files by name, so its read now asks for as long as the cache's files keep vanishing. Only answers that were evicted count against the limit.

**Cost.** Such a job waits, and fetches again and again, until the deleting pauses.

**Test.** `test_the_cache_can_be_deleted_while_it_is_in_use`, which failed only by chance, and for a job
`test_a_jobs_read_outlasts_somebody_who_keeps_deleting_the_cache` in `tests/system/cache/test_cache_shortages.py`.
