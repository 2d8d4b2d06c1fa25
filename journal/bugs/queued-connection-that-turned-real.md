# A queued connection that has turned real is not like the others

Bug: arun3
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A client set `SO_RCVTIMEO` before it was accepted, and then the listener turned real. That connection was
accepted out of turn. If the listener was passed on, its new holder read the end at once, without the client's bytes. If it was
closed, the client got no reset.

**Cause.** The connection is a pair of sockets by then. The fix for r9 puts an empty stand-in into the kernel's queue, which
only a process that has had the listener all along exchanges for it.

**Fix.** None yet. Such a connection would have to be made through the kernel's listener as it turns real.

**Cost.** None.

**Test.** `test_a_queued_connection_that_has_turned_real_is_like_any_other` in `tests/system/test_channel_answers.py`, which is
expected to fail.
