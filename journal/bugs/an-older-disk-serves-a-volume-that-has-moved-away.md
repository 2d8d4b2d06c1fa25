# A single server's older disk served a volume that had moved away

Bug: historyb7 (open in part)
Found by: a tester of the fixes for histories

**How it showed.** The single server of the first group came back with a copy of its disk from before a move, while the group that
had the volume was down. It served its old copy. When that group was back, it deleted the copy with all that was saved there meanwhile.

**Cause.** A silent group was waited for only after a new founding, and a copy was deleted on the table's word alone.

**Fix.** The first group's single server holds the volumes on its disk back until every other group has answered. The root volume
cannot move, and is served at once. A later group must be able to restart without the first, so its single server waits only if its
files are copies, which the inode and birth time of `data/volumes` show. It also asks every group once as it starts.

Two cases cannot be told from an ordinary start by anybody who is up: a later group's whole device is rolled back while all who know of
the move are down, or the disk is from before the other group was added. Waiting there would mean that no group could ever start
alone. So a single server now deletes an old copy only if it ends with the freeze from which the present one began, and sets any other aside.

**Cost.** If the first group's single server starts while another group is down, its volumes other than the root are down too. The file
`data/volumes/birth` is new. What is set aside keeps its room.

**Test.** `test_a_single_server_with_an_older_disk_saves_nothing_in_a_volume_that_has_moved_away` and the three after it in
`test_bootstrap_after_lost_disks.py`. The first of the two cases that are left has an expected failure there,
`test_a_later_groups_single_server_whose_device_has_gone_back_...`.
