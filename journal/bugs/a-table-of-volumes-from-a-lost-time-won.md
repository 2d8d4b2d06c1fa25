# A table of volumes from a lost time won, and a volume made since vanished

Bug: tops11, bserv3, bserv6, cserv1
Found by: a tester of operations

**How it showed.** Group 1 was founded again, and a volume was made and written. Then a disk from before the founding came
back. After a rolling restart the volume was in no table, and `status` and `fsck` were clean.

**Cause.** Servers kept whichever table had seen more changes, though the two were of different histories. The same could happen
with the table of a later group that had been silent while group 1 went back. And if group 1's table won, it forgot the moves and
volumes that such a group knew of.

**Fix.**

- A table's version is at least the time of day at which it was written, and a new founding writes it afresh.
- A server of group 1 drops its table when its disk turns out to be from another founding. At first it took the table back
  in one run of ten: from its old store, which seemed to have caught up, or as an answer that held only a version. It refuses both.
- A later group that adopts a newer table first puts back what that has lost (`salvage.h`). A volume on which the two histories
  differ is marked, and its old copies are then set aside and not deleted, in a cluster too.
- A single server makes no volume until it has heard from every group since it started, since the number may be in use.
- A founding that was told not to wait for a group keeps the next 32 numbers free, and that group puts its volumes back there. One whose
  path has been taken gets `.found-NUMBER` after it, and the volumes in it go along. At first they did not, and were given names in the new volume, outside their walls (bserv3).
  If it was group 1's own it comes back as half made, since as a lost one it stopped every backup (bserv6, cserv1).
  The tools wait for a group that group 1 has [forgotten](restore-before-the-table-is-back.md).
- A single server that has been vouched for does the same, but only if a volume is made while a group is still silent. It does so once for
  each start, and not if 64 numbers are being kept already.

**Cost.** That refusal, after 10 s. One added member in the table. If a move was lost and both copies were then written, the moved
one is served, and the operator must take the rest from the one that was set aside. Up to 32 of the 256 numbers, for each founding that does not wait, and for each such start.

**Still open.** A number can go to two volumes if the lost time made more than 32, if the operator vouches for a cluster's disk that is not the latest, or for a single server's when 64 are kept already, or if
the cluster's folder lacks a forgotten group too. The older volume's group then keeps the store but does not serve it. It cannot be given another
number, since that is part of every inode's. Keeping numbers free at each `vouch` would use them up in a few ordinary outages.

**Test.** `tests/system/volumes/test_volume_tables_after_an_old_disk.py`.
