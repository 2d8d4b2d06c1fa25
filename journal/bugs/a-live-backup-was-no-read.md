# A backup of a live volume was not ordered with batches

Bug: serverb3
Found by: a tester of the first fixes

**How it showed.** A write passed with a date from before a backup that lacked it. This is what o5 and o11 left: a backup
reads the live volume if it cannot take a snapshot.

**Cause.** It fetched from the store without a word to the sequencer.

**Fix.** The server reports the read of the whole volume on the backup's behalf, and fetches once that is answered. So it
also holds for older tools, and for credentials that may only read.

**Cost.** Such a backup waits for one commit.

**Test.** `IsAReadThatNoWriteIsBackdatedPast` in `tests/hostile/failover_test.cc`.
