# Restarts of a daemon used up its user's streams

Bug: fence5
Found by: a tester of failover, moves and locks

**How it showed.** 32,000 files were open and written at once on the mount, and the daemon was then stopped and started. After the eighth such round every change gave `EDQUOT`, even `rmdir`, with no quota set. A restart of the server did not help.

**Cause.** Read, not confirmed. The mount keeps every stream that it has used, and ends none as it stops. The servers remember 250,000 for each user, and forget one only after 30 days under one sequencer.

**Fix.** None yet. Keep only a few idle streams, and end them at a stop. At the cap, forget the session that has been silent for longest.

**Test.** None, since it takes minutes to reach the cap.

**Wrong guesses.** That `futimens` takes a stream for its file. Only writes and locks do.

**An attempt.** Ending the idle streams at a stop was written, but not built or tested, so it was left out. From reading: it is safe only while no batch is open,
since a guard that has ended counts as a lost lock, and the stop must await a verdict from each volume, since an ending has no answer. Forgetting a silent
session at the cap looks unsafe: its client may only be cut off, and the row is what keeps a resent batch from being applied twice.
