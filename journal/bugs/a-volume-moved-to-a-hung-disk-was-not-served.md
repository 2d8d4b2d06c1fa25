# A volume that moves to a group with one hung disk is not served

Bug: disk2
Found by: a tester of full, slow and failing disks

**How it showed.** One follower's file system is frozen, so its etcd member hangs too. `ahead volume move` hands a volume to that group, which never chooses a
sequencer for it: "down: the servers are choosing a sequencer". All its users hung for the 70 s watched, and went on once the disk thawed.
`ahead volume create` hangs likewise (5 of 5). With that server killed instead the move works, and with it paused so does the creation.

**Cause.** `keep_catching_up` (`src/server/cluster/node.cc`) founds a volume's log only if `control()` gives `ENOENT`. `etcd::Client::any`
takes that for a failure, and asks the next member. The hung one still answers `Status`, so it is a candidate, and its timeout replaces the `ENOENT`.

**Fix.** Once two members have said that keys are missing or trimmed, no third is asked.

**Cost.** None.

**Test.** `test_a_volume_stays_usable_if_it_moves_to_a_group_with_one_hung_disk`, in
`tests/system/server_disks/test_frozen_disks.py`.

**Wrong guesses.** `test_a_volume_moves_while_one_server_of_its_new_group_has_a_hung_disk` seemed to cover this, but its fault spares etcd.
