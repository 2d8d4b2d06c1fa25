# A snapshot of a lost volume spoiled its store

Bug: sops9
Found by: a tester of the operator's tools

**How it showed.** `snapshot create` or `snapshot schedule` succeeded on a lost volume. After the restore, the first look into that volume
stopped its server.

**Cause.** `.snapshot` was given a name in a root that did not exist. The root that came later did not count that name.

**Fix.** The sequencer refuses, and the commands for snapshots and quotas say that the volume is lost.

**Cost.** None.

**Test.** `test_a_snapshot_of_a_lost_volume_does_not_spoil_its_restore` in `test_restores_of_volumes.py`, and `ThatAreLostGetNoSnapshot` in
`volumes_test.cc`.
