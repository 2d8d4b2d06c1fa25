# Readers evicted each other for ever

Bug: x2
Found by: the review that listed the bugs

**How it showed.** Twelve processes each read 20 MiB in one call through a 64 MiB cache. None got a byte, while the link
ran flat out.

**Cause.** Each want, and each read-ahead, could take a quarter of the cache, and a reader was told only when all of its
want had come. By then the others had evicted its first blocks.

**Fix.** That quarter is divided among the readers who are waiting, down to one block each. A reader is told when its
part has come, and takes it before it asks again, as a job's already did and the mount's now does. Nobody queues, so a
small read does not wait behind a large one.

**Cost.** Many readers at once have less read-ahead each.

**Test.** `test_readers_that_together_want_more_than_the_cache_holds_make_progress`.
