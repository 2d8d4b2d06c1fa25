# Two outages in a row rolled a bystander back

Bug: o4
Found by: the review that listed the bugs

**How it showed.** Nobody else used the share, and yet every process with a guess in the batch was rolled back, after two failovers or
moves more than 5 s apart with no pass between. The audit's finding 6 was very likely this.

**Cause.** Each new sequencer refuses its predecessor's dates. The supervisor gave up on dates 5 s after the first refusal, and counted
the outage towards those.

**Fix.** The count starts again with each sequencer, and a gap between two tries counts for a quarter of a second at most.

**Cost.** None.

**Test.** `test_a_job_that_waits_out_two_outages_is_not_rolled_back` in `tests/system/rollback/test_needless_rollbacks.py`.
