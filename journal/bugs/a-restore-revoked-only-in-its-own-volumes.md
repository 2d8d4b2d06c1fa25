# A restore revoked only in the volumes that it filled

Bug: sops2, cserv2
Found by: a tester of the operator's tools

**How it showed.** After `restore --volume`, a revoked user kept the rest of the share. One who had been revoked and added again got new
credentials that the restored volume refused.

**Cause.** The revocations were sent to that volume alone. `user add` asks the root volume.

**Fix.** They also go to the root volume and into the table, from which every group takes them.
One volume from a cluster with another authority brings none along. At first it did, and locked out this cluster's users of the same names (cserv2).

**Cost.** None.

**Test.** `test_a_restore_revokes_in_the_whole_share`, `test_a_restore_of_one_volume_revokes_in_the_whole_share` and the one after it, in `test_restores_of_volumes.py`.
