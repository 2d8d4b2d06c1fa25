# Handles that were passed on to another volume filled the servers' memory

Bug: s8
Found by: the review that listed the bugs

**How it showed.** 1,500 batches of 30 bytes made a server take 1 GB.

**Cause.** Each check of guesses in another volume carries all the connection's handles for it, and nothing counted
those checks. A batch's guards and reported reads were not counted against its connection either.

**Fix.** A user has 8 MiB of unanswered checks, and further batches wait in line, holding no lock. Only the other volume
knows which handles a check needs, so all are still sent. A batch counts for all that it takes in memory.

**Cost.** None.

**Test.** `HandlesPassedOnTakeNoGreatMemory` in `tests/hostile`.
