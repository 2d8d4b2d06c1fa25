# A batch that had waited for a hold was backdated into it

Bug: o2
Found by: the review that listed the bugs

**How it showed.** One job raised a local flag and looked at the share, another did the reverse, and both missed.

**Cause.** A held guess counted as read when it was checked, although its job counts on it until the hold ends. The
other batch waited for the hold, and then passed with a date inside it.

**Fix.** Held guesses count as used until the hold's end, and a new sequencer accepts no date from the time in which its
predecessor's holds may last. A batch that is late for that reason still waits for the hold first, which keeps it from
being renewed before the next try.

**Cost.** A dated change to something that was held takes one more round trip. After a failover dates are refused for
350 ms, in which nothing is saved anyway.

**Test.** `test_a_change_that_has_waited_for_a_hold_is_not_backdated_into_it`.
