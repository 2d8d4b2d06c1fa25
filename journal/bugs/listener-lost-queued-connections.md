# A listener that turned real lost queued connections

Bug: r9
Found by: the review that listed the bugs

**How it showed.** `connect` and `send` had succeeded, but the connection was never accepted. Those that were accepted showed the
supervisor's port and pid as their peer's.

**Cause.** The supervisor makes each queued connection again through the kernel. It skipped one that had turned real already, and
dropped those for which the kernel's queue had no room.

**Fix.** Both kinds stay in the job's queue, where `accept` looks. For the first the kernel's queue gets an empty connection, so
that polls see it, and `accept` knows that by its address and gives the true one instead. It knows those that were made again in
the same way, and so reports their first peers. A program outside the job that is given the listener cannot reach the job's queue:
see signals3.

**Cost.** None.

**Test.** `test_a_listener_that_turns_real_keeps_its_queued_connections` in `tests/system/channels/test_channel_answers.py`.
