# One user's queued batches held up a writer in another volume

Bug: s9
Found by: the review that listed the bugs

**How it showed.** Eve queued 150 slow batches that guessed about Ann's file in another volume. Ann's write waited half
a minute, for all of them.

**Cause.** A batch kept its read locks while it waited for a content thread, and a user's jobs run two at a time.

**Fix.** It gives them up, and has its guesses checked again once its content is ready. It keeps its results through
that check, unless it has to make way for an older writer, since that one may be waiting for its thread or its files. A
batch that has had its locks for a second without getting its turn gives them up too, with its seniority, so no other
queue of the user's can take that one's place.

**Cost.** A batch that spans volumes and has much to hash takes one more exchange between sequencers.

**Test.** `QueuedContentJobsHoldUpNoWriterInAnotherVolume` in `tests/hostile`.
