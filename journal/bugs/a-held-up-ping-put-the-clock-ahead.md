# A ping that was held up put a client's clock in the servers' future

Bug: a finding against P5
Found by: the promise check (harsh, seed 231, trial 644)

**How it showed.** A process that used only its own files was rolled back at a `stat` of its own log, which "was changed" by its own user.
Its answers were right. The root sequencer's clock had stepped 2 s forward 6.6 s earlier, and the client's daemon had just been paused for 1.8 s.

**Tracing it.** Nobody else used that folder. A read of the log's content passed, and the `stat` just after it failed, so an append had been given another time.
None of the listed ways of [B13](a-late-batch-rolled-back-a-bystander.md) fits. The clock was set back 0.7 s *after* the rollback, the volume's sequencer changed
1.2 s after it, and that volume was not moved. A file that is private to its stream cannot be late. What remains is a time in the server's future.

**Cause.** When a ping contradicts the client's offset and the skew is large, the client took the middle of that ping's round trip. After a step forward,
a verdict has often set the offset to its least possible value, so that a ping which comes back a millisecond faster contradicts it. If that ping was held up for
1.8 s on its way out, the middle is 0.9 s too late. The appends in question waited 0.7 to 0.9 s to be sent, so some would have arrived 0.17 s or more ahead,
and the sequencer allows 0.1 s. The record does not hold the client's offsets, so this is the one cause that we found to fit, and not one that we saw.

**Fix.** The reply is taken to have been on its way for half of the shortest round trip so far. That never contradicts the sample, and errs towards the past.

**Test.** `Timing.APingThatWasHeldUpDoesNotPutTheClockInTheServersFuture`. The older test of a large skew now starts with a new `Timing`,
since its link went from 1 ms to 2 s.
