# A server whose last flush failed exited with status 0

Bug: u7
Found by: the review that listed the bugs

**How it showed.** A single server was stopped on a full disk and its store was moved, as the guide says. The files that
were saved last were missing.

**Cause.** Only RocksDB's destructor flushed, and it cannot fail. A volume's failure after the order to stop was dropped
too.

**Fix.** Each volume flushes as it stops, and any failure, or an unsound store, becomes the exit status.

**Cost.** None.

**Test.** `test_failed_reads.py`.
