# An export overtook a batch whose read lock had lapsed

Bug: o5
Found by: the review that listed the bugs

**How it showed.** Ann wrote one volume and read another, Bob did the reverse with `ahead export`, and both missed. Her
batch was waiting for a slow disk, and her sequencer was paused for 1.5 s.

**Cause.** Her read lock lapsed, as it must some time, and Bob's change was saved. His export then fetched from the
store, which did not have her batch yet. Guesses were right, since their answers wait for what has been judged.

**Fix.** Export and clone first report their read to the sequencer, and that answer waits until all that it has judged
is saved. So the lapse costs time and no answer. Making every fetch wait would have sent them all through the sequencer.

**Cost.** An export or a clone waits for one commit. For a backup of a live volume, see serverb3.

**Test.** `test_two_clients_never_both_miss_when_a_log_stalls_and_a_sequencer_is_paused`.
