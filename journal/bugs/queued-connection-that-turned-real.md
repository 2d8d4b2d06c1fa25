# A queued connection that has turned real is not like the others

Bug: arun3
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A client set `SO_RCVTIMEO` before it was accepted, and then the listener turned real. That connection was
accepted out of turn. If the listener was passed on, its new holder read the end at once, without the client's bytes. If it was
closed, the client got no reset.

**Cause.** The connection is a pair of sockets by then. The fix for r9 puts an empty stand-in into the kernel's queue, which
only a process that has had the listener all along exchanges for it.

**Fix.** None. An attempt was taken back. In it, a connection that turned real while it was queued took its listener along, and the
supervisor made the whole queue again through the kernel, in order. That cured all of the above. But moving a whole queue has
faults of its own, and now one client's timeout was enough to bring them on: the job was ended if the queue was longer than the limit
on open files (bchan1), workers got another client's credentials (bchan2), and the order was lost if the backlog had been lowered
(bchan4). The first two are worse than this bug. Another attempt must cure those first.

**Cost.** None.

**Test.** `test_a_queued_connection_that_has_turned_real_is_like_any_other` and the one after it, in
`tests/system/channels/test_channel_answers.py`, which may fail. The `client` cases of `tests/system/channels/test_queued_connections.py` fail with
the attempt, and pass without it.

**Since.** [Fixed](../channels-with-addresses.md): connections are no longer imitated.
