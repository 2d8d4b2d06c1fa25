# A queue that is longer than its backlog is accepted out of order

Bug: bchan4. **Open in part.**
Found by: a tester of the fixes to channels

**How it showed.** A listener with three queued connections lowered its backlog to 0, and turned real. They were accepted in the order
1, 2, 0. At first one client's timeout was enough, through an attempt at arun3, which has been
[taken back](queued-connection-that-turned-real.md).

**Cause.** The supervisor moves the queue into the kernel oldest first, so those that do not fit are the newest. `accept_own` takes
them first, since a poll sees only the kernel's queue, which must not be emptied before they have gone.

**Fix.** If the queue is longer than the backlog, the kernel's is raised for the move, and then set back. On a Unix socket `listen` also
gives later clients the caller's credentials, so there it is done only by the process that listened. For any other the bug remains.

**Cost.** During the move an outsider can connect who would have had to wait.

**Test.** `test_connections_keep_their_order_when_the_backlog_is_lowered` in `tests/system/channels/test_queued_connections.py`, and the next,
whose `child` case is expected to fail.
