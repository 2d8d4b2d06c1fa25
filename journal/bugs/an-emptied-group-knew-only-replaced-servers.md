# An emptied group knew only servers that had been replaced

Bug: uops7
Found by: a tester of the operator's tools

**How it showed.** All of group 1's first servers had been replaced. A later group then lost its disks, and `restore --volume` gave up, since that group
knew of no such volume.

**Cause.** A blank server learns the table only by asking its `known_servers`, which `group add` wrote once.

**Fix.** `restore` and `volume create` give the table to a volume's group before they mend the volume. The guide says to keep the list up to date.

**Cost.** One more message in those commands. Until one of them is run, the volumes are shown as down.

**Test.** `test_a_lost_volume_is_restored_though_its_group_knows_only_servers_that_are_gone` in `test_restores_of_volumes.py`.
