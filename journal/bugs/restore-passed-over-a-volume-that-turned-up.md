# A restore passed over a lost volume that had just come back into the table

Bug: lead7

Found by: the system tests

**How it showed.** Just after group 1 had been founded again, a restore once passed over a volume, saying that it was lost.

**Cause.** By reading: the restore found no such volume and went to make one. Meanwhile another group gave group 1 the table
back.

**Fix.** It looks again, and mends the volume as if it had been there at first.

**Cost.** None.

**Test.** `test_two_lost_volumes_are_restored_above_those_that_have_survived`, which failed only by chance.
