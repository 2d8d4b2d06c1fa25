# A revocation promised more than older servers do

Bug: roll6
Found by: a tester of upgrades

**How it showed.** Group 2 was still of 0.3.0. `ahead user revoke` exited with 0, and said that no shared host may act for that uid any more.
The user then read and overwrote a file of group 2 through a shared host.

**Cause.** From reading: an older server takes `uid:NUMBER` for a name like any other, and the command looks at no version.

**Fix.** The command makes the revocation, which older servers store. If it bars a uid, it then asks every volume for its version, and fails, naming the groups
that are below 12. Nothing can make a server of 0.3.0 heed it. Not covered: an older group that has no volume yet.

**Cost.** One more connection for each volume.

**Test.** `test_a_revocation_bars_shared_hosts_or_says_that_servers_are_too_old`. It needs `AHEAD_RELEASED_BIN`.
