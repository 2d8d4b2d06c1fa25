# A restore of 0.3.0 that renumbered a volume did not resume

Bug: roll5
Found by: a tester of upgrades

**How it showed.** The new cluster had used up a volume's number. 0.3.0 restored that volume under another, and was killed in the next. This release's `ahead restore`
then failed, saying that the finished volume was not empty.

**Cause.** From reading: `record_of` looks for `begun-ROOT-as-NUMBER`, where 0.3.0 wrote `begun-ROOT`.

**Fix.** A new marker's first record is `begun-share`. In one that has 0.3.0's `begun-root`, the bare record counts for the volume at that path, unless that is empty.
0.3.0 did not record the number, so a volume that has replaced it and been filled cannot be told from it. The command says which volumes it takes on trust.
Going by the root's time instead would have failed as soon as a user made a file there.

**Wrong guesses.** We expected the count of saved mutations to mean another place in another release. Restores that 0.2.0 and 0.3.0 began came out equal.

**Test.** `test_a_restore_that_has_renumbered_volumes_is_resumed`. It needs `AHEAD_RELEASED_BIN`.
