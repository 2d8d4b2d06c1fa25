# A client that connected before the version rose tells of no closes

Bug: roll2
Found by: a tester of upgrades

**How it showed.** A new client connected while one of three servers was still of 0.3.0. That one, a follower, was upgraded, and the version rose to 12.
Watchers on other machines heard `IN_MODIFY` for that client's files, but no `IN_CLOSE_WRITE`. Below version 12 they hear none from anybody.

**Cause.** From reading: `Link::tell_of_closes` goes by the version of the last `Welcome`, and nothing tells a connected client that it has risen.

**Fix.** The sequencer's `Pong` carries the version, so a client knows within two seconds. Connecting again would have told every part of the client by the usual way, but
a new cluster's version rises just after its first clients have come, and each would have lost its leases and watches for nothing.

**Test.** `TellsOfClosesOnceAPongSaysThatTheVersionHasRisen` in `tests/unit/client/link_test.cc`. `test_a_client_that_was_upgraded_before_the_last_server_tells_of_closes` needs the programs of 0.3.0, and was not run with the fix.
