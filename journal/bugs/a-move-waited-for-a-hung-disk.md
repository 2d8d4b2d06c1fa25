# A move waited for ever for a server whose disk had hung

Bug: tcore7
Found by: a tester of the servers under faults

**How it showed.** `ahead volume move` never ended while one server of the new group had a hung disk. The volume stayed served where it was.

**Cause.** The mover waits for every server that answers.

**Fix.** One that has finished no probe of its disk for 10 s counts as down. A majority must still hold the volume.

**Cost.** None.

**Test.** `test_a_volume_moves_while_one_server_of_its_new_group_has_a_hung_disk` in `test_hung_disks.py`.
