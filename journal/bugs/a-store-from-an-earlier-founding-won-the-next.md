# A store from an earlier founding won the next

Bug: historyb2
Found by: a tester of the first fixes

**How it showed.** A group was founded a second time, with a repaired disk from before the first among its servers. All that
had been saved in between was gone, and the stores that held it were deleted.

**Cause.** The longest store was taken, and one with the lost writes can be longer than one that has gone on without them.

**Fix.** A store counts the foundings in whose logs it has had a term, and that counts before its length. The longer one is set
aside.

**Cost.** One more member in the lineage row and in reports (version 8). To go back to the earlier history on purpose, the
operator must empty the other disks.

**Test.** `test_a_longer_store_from_an_earlier_founding_does_not_replace_what_was_saved_since` in `test_bootstrap_after_lost_disks.py`.
