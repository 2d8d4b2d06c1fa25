# A lost volume got a log that nobody could follow

Bug: historyb1
Found by: a tester of the first fixes

**How it showed.** A group with a lost volume was founded once more. The volume then never had a sequencer, so it could not be
restored, and it was no longer called lost.

**Cause.** The log began at the position of the longest store, though that had no root and so reported no term. Every store
then failed to match the start and was set aside, and there was none left to copy.

**Fix.** If no store has a root, the log begins with nothing.

**Cost.** None.

**Test.** `test_a_lost_volume_can_be_restored_after_a_further_founding` in `test_lost_volumes.py`.
