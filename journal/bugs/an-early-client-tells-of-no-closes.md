# A client that connected before the version rose tells of no closes (open)

Bug: roll2
Found by: a tester of upgrades

**How it showed.** A new client connected while one of three servers was still of 0.3.0. That one, a follower, was upgraded, and the version rose to 12.
Watchers on other machines heard `IN_MODIFY` for that client's files, but no `IN_CLOSE_WRITE`. Below version 12 they hear none from anybody.

**Cause.** From reading: `Link::tell_of_closes` goes by the version of the last `Welcome`, and nothing tells a connected client that it has risen.

**Fix.** None yet. A `Pong` could carry the version. Below 12, a watcher could echo a close with each change, as 0.3.0 did.

**Test.** `test_a_client_that_was_upgraded_before_the_last_server_tells_of_closes`, an expected failure. It needs `AHEAD_RELEASED_BIN`.
