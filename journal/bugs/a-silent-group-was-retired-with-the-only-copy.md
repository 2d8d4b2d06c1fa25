# A silent group was retired with the only new copy of a volume

Bug: known6
Found by: the review of the known issues

**How it showed.** Group 1 had been founded again without a move to group 2, which was down. `ahead group remove 2` revoked its certificates.

**Cause.** The command asked the group for its table only if group 1 was a single server, as if a cluster could not go back in time.

**Fix.** It always asks, as does `ahead group drain`.

**Cost.** A group that is down can be removed only with `--lost`.

**Test.** `test_a_silent_group_with_the_only_new_copy_of_a_volume_is_not_retired`.
