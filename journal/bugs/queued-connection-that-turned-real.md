# A queued connection that has turned real is not like the others

Bug: arun3
Found by: a tester of the fixes to signals, sockets and limits

**How it showed.** A client set `SO_RCVTIMEO` before it was accepted, and then the listener turned real. That connection was
accepted out of turn. If the listener was passed on, its new holder read the end at once, without the client's bytes. If it was
closed, the client got no reset.

**Cause.** The connection was a pair of sockets by then. The fix for r9 put an empty stand-in into the kernel's queue, which
only a process that had had the listener all along exchanged for it. Likewise a client that was real before it connected was in the
kernel's queue, and later ones overtook it in the job's.

**Fix.** The stand-in is gone. A connection that turns real while it is queued takes its listener along, and the supervisor makes
the whole queue again through the kernel, in order. It waits while a rollback could still put a connection back into the queue.
Before the job connects to its own listener through the kernel, that queue is moved too.

**Cost.** Such a listener is the kernel's from then on, so each `accept` waits for the server's guesses.

**Test.** `test_a_queued_connection_that_has_turned_real_is_like_any_other` and the two after it, in
`tests/system/test_channel_answers.py`.
