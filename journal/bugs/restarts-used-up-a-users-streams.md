# Restarts of a daemon used up its user's streams

Bug: fence5
Found by: a tester of failover, moves and locks

**How it showed.** 32,000 files were open and written at once on the mount, and the daemon was then stopped and started. After the eighth such round every change gave `EDQUOT`, even `rmdir`, with no quota set. A restart of the server did not help.

**Cause.** The mount keeps every stream that it has used, and ends none as it stops or is killed. The servers remember 250,000 for each user, and forgot one only after 30 days under one sequencer.

**Fix.** Of a user's sessions that have been gone for `lock_lease`, the sequencer keeps the latest 62,500 streams. A client may only be cut off, and the row is what keeps its batch from being applied twice.
But the log notes which streams have ended. So a batch on a forgotten one is answered as fenced, and a job that asks what it had saved is told that nobody knows, and ends.

**Cost.** A client that is away while 62,500 later streams of its user are abandoned gets an error for each stream that it had. The limit can still be met within one `lock_lease`, until that is over.

**Test.** `LimitTest.TheStreamsOfEndedDaemonsMakeRoomAndNoneOfTheirBatchesIsAppliedTwice`.

**Wrong guesses.** That `futimens` takes a stream for its file. Only writes and locks do.

**An attempt.** Ending the idle streams at a stop was written, but not built or tested, so it was left out. From reading: it is safe only while no batch is open,
since a guard that has ended counts as a lost lock, and the stop must await a verdict from each volume, since an ending has no answer. Nor would it help after a kill.
