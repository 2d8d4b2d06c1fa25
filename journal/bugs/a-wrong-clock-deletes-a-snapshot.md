# A wrong clock deletes a snapshot

Bug: clock1 (open)
Found by: the review that listed the bugs

**How it showed.** A server started with its clock 31 days ahead, and deleted a snapshot that was to be kept for 30.

**Cause.** A snapshot's end is a time of day.

**Fix.** None tried. After a restart a wrong clock looks like a long outage, so the sequencer would have to log how long it has run, and
count only that.

**Cost.** None.

**Test.** `test_a_clock_that_is_wrong_for_a_while_deletes_no_snapshot` in `test_leases_and_order.py`, which is expected to fail.
