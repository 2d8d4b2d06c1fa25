# Rows reached the disk without their chunks

Bug: c1, c2
Found by: the review that listed the bugs

**How it showed.** With one thread delayed, a file that was saved as a move began, or as a sweep reclaimed room before a
kill, had lost its content.

**Cause.** RocksDB 7.8 chooses the column families for the flush of a checkpoint or a manual compaction, leaving out
empty ones, before it stops the writers (upstream pull request 11148).

**Fix.** A checkpoint makes our own flush, which names both families, and tells RocksDB to make none. A compaction
cannot be told that. So both families are given a filler, and writes and flushes wait until RocksDB has sealed the first
memtable, by when it has chosen and has stopped the writers. A filler in every write, without that lock, would have left
the same race between RocksDB's two looks.

**Cost.** Writes wait for some microseconds when a sweep begins to reclaim.

**Test.** The first two tests of `test_database_copies.py`.
