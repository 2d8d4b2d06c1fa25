# A late batch rolled back a bystander

Bug: B13 (open in part)
Found by: the promise check

**How it showed.** Twice, while volumes moved and servers failed, a process that used only its own files was rolled back, since one was
"being watched without a pause". Those runs have not been reproduced. The causes below were found by reading.

**Cause.** Late tries were counted for the whole job. Once a sibling's watched file had used them up, and for some seconds after, any step
that was late just once was rolled back. And if the first conflict of such a verdict said that the date was from before a failover, every
step of the batch was.

**Fix.** Each process has its own three tries, and only its late steps are blamed. A date that is too early never counts towards those.

These can still roll back a process that guessed right. A colleague who polls without a pause makes every date late, and the only other way
through is to hold the poller up, which [backdating](../backdating.md) rejects since a cut-off writer would then stall readers. A lease
holder that is cut off may have read anything. One that answers does not know which names it has found, so a rename in that folder gets a
later time. And a look at a local folder within 10 ms of a change cannot be repeated after a failover.

**Cost.** A job with several watched processes can take three round trips for each, where it took three for all.

**Test.** `test_a_process_is_not_rolled_back_for_the_tries_that_a_sibling_has_used_up` in `test_late_batches.py`. What is left has expected
failures there and in `test_leases.py`.
