# An interrupted restore of one volume left the survivors in it without names

Bug: sops7, bserv1
Found by: a tester of the operator's tools

**How it showed.** `restore --volume` was killed near its end. Run again, it said only that the volume was not empty, and the volumes below
stayed out of reach.

**Cause.** They are named last, once the record of progress is gone.

**Fix.** A restore that finds its volume full names them too, if its root has the backup's time. It still exits with 1, as after a restore
that had finished. If users have changed the root meanwhile, `ahead volume create` gives the names.

At first it did not look at the time. So a restore that was refused for a stray file put the names in, and that volume could never be
emptied for another (bserv1). For the same reason a whole restore puts no name in a volume that it has passed over.

**Cost.** Such a refusal reads the backup's listings once more, and can wait for the groups of the volumes below.

**Test.** `test_an_interrupted_restore_of_one_volume_names_the_survivors_in_it` and
`test_a_restore_that_was_refused_works_once_the_place_has_been_cleared` in `test_restores_of_volumes.py`.
