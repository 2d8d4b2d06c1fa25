# A move passed over a server of the older release that was down

Bug: sops12
Found by: a tester of the operator's tools

**How it showed.** A move from an upgraded group rightly waited for an old server of the new group, but went through when that server
restarted. It then stopped at every start, and the group could not be put back.

**Cause.** Only the old server's own refusal of the store held the move, and one that is down is not waited for.

**Fix.** Each server of the new group holds the move while the volume's version is above its group's.

**Cost.** Such a move waits for a server that is down for good, until that is removed.

**Test.** `test_a_move_waits_for_a_server_of_an_older_release_that_is_down` in `test_upgrade.py`.
