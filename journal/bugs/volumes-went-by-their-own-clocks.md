# `make` skipped an edit when one server's clock was off

Bug: o9
Found by: the review that listed the bugs

**How it showed.** With the clock of one volume's sequencer 2 s behind the root volume's, `make` skipped an edit in that
volume, and processes with only their own files were rolled back. With the clock ahead, an object in that volume was
newer than a later edit elsewhere.

**Cause.** Clients take all times from the root volume's sequencer, and every other sequencer judged and replaced those
times by its own clock.

**Fix.** A server that holds any other volume follows the root volume's sequencer too (`ShareClock`), and its sequencers
use that time. Every server follows, so a failover while the root volume is down keeps it. Two gaps are left: a server
that *starts* while the root volume is down has only its own clock, and a step of the root's clock reaches the others up
to 0.1 s after a client may have seen it.

**Cost.** Ten pings a second from each such server. After a start, its sequencers wait for the first answer, for at most
2 s.

**Test.** The three tests about a sequencer's clock in `tests/system/cache/test_leases_and_order.py`.
