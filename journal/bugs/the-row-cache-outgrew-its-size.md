# The sequencer's cache outgrew its size

Bug: s18
Found by: the review that listed the bugs

**How it showed.** With `cache_size` at 16 MiB, one user's reported reads made the server take 1 GB.

**Cause.** A batch could bring in 40,000 rows, and a pass of the sequencer's loop looked at only 16,384 to free.

**Fix.** A pass may look at sixteen more for each row that has come in since the last, which is enough even if all of
those are hot.

**Cost.** None.

**Test.** `TheRowCacheKeepsToItsSize` in `tests/hostile`.
