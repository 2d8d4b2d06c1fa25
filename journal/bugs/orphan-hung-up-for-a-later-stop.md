# An orphan was hung up for a stop that came later

Bug: jobsb5
Found by: a tester of the first fixes

**How it showed.** A process in a group of its own was stopped just after its parent had ended, and died of `SIGHUP`.

**Cause.** The fix of r24 looks for stopped members when the parent's end is released, which may be a round trip after the end.

**Fix.** Sending a stop waits until the last end that left orphans has been released.

**Cost.** A round trip for such a stop.

**Test.** `test_an_orphan_that_stops_after_its_parents_end_is_not_hung_up` in `tests/system/processes/test_disturbed_calls.py`.
