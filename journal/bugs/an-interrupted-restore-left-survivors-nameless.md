# An interrupted restore of one volume left the survivors in it without names

Bug: sops7
Found by: a tester of the operator's tools

**How it showed.** `restore --volume` was killed near its end. Run again, it said only that the volume was not empty, and the volumes below
stayed out of reach.

**Cause.** They are named last, once the record of progress is gone.

**Fix.** A restore that finds its volume full names them too, and says so. It still exits with 1, as after a restore that had finished,
since it cannot tell what filled the volume.

**Cost.** Such a refusal waits for the groups of the volumes below.

**Test.** `test_an_interrupted_restore_of_one_volume_names_the_survivors_in_it` in `test_restores_of_volumes.py`.
