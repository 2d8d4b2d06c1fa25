# A volume's server can lack the share's time

Bug: serverb4 (open; what o9 left)

**How it showed.** `make` would skip an edit in two cases. A server whose clock was ten minutes ahead started while the
root volume was down, and gave an object a time by that clock. And the root volume's clock stepped forward, a client
heard of it before another volume's server did, and that server set the time of an edit back.

**Cause.** Other volumes learn the time by asking the root volume's sequencer ten times a second.

**Fix.** None yet. Waiting for the root volume would keep every group from starting while the first is down. Keeping the
offset on disk is wrong when a reboot has changed the clock, which is when it matters. Clients know the time in both
cases, but one user's word must not set everybody's.

**Cost.** None.

**Test.** The two tests marked `serverb4` in `tests/system/test_leases_and_order.py`, which are expected to fail.
