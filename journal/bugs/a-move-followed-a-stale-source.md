# A move followed a stale source for ever

Bug: c10, p6
Found by: the review that listed the bugs

**How it showed.** With one source cut off from its peers and one target down, a move never ended, and froze the volume
nine times in a minute, each time for longer.

**Cause.** The stale source answered that it had no more entries, so the arrival thought itself close behind and never
asked another.

**Fix.** Before it gives its last entries, or lends its store, a source catches up as it would for a reader, and refuses
if it cannot. A freeze lasts 7 s at most.

**Cost.** A move's freeze takes some 10 ms longer.

**Test.** `test_a_move_ends_though_one_server_of_each_group_is_out`, and its like in `test_regressions_from_recorded_histories.py`.
