# A queued Unix client had a name that it had never taken

Bug: chan1 (one case)
Found by: a tester of the fixes to channels

**How it showed.** A client without a name was queued as its listener turned real. The server's `recvfrom` and `recvmsg` then gave an abstract name for it.

**Cause.** The supervisor makes such a connection again from a socket that it has bound, so that `accept` can tell which it is. `accept` and `getpeername`
hid that name, but the calls that receive did not.

**Fix.** They give a length of 0, as Linux does. A client that has a name of its own is never in the job's queue.

**Cost.** None.

**Test.** `test_a_queued_unix_client_that_has_no_name_is_given_none` in `tests/system/channels/test_queued_connections.py`.
