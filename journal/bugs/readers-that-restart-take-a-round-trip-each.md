# Over a slow link, readers that were rolled back took a round trip each to finish

Bug: lead9
Found by: a developer, with the acceptance check of P7 (300 readers of a wrong header, 5,000 bystanders, a round trip of 8 s)

**How it showed.** The job had not ended after 90 s, where 6784f15 needs 16 s. Three readers took five round trips.

**Cause.** The fix of k8 has guesses follow held output. A process that is rolled back still counts its undone output as part of its past,
so each reader opened a check. A hold lasts 350 ms at most, so over a slower link every check needed a recheck, and a recheck settled only
the check that it was sent for, although it asked about the guesses of all.

**Fix.** A recheck that passes whole also settles each later check that it covers and whose effect had been made before it was sent. Those
guesses were true after their effects, which is all that a check asks.

**Cost.** None. Such a job still takes a round trip or two more than at 6784f15, which is part of k8's cost.

**Test.** `test_readers_that_restart_over_a_link_too_slow_for_holds_take_no_round_trip_each`: 30 rechecks or more without the fix, in 6 runs of 6.
