# A half-made volume was passed over

Bug: c3, c4
Found by: the review that listed the bugs

**How it showed.** After an interrupted `volume create` users could write to the volume. `group drain` said that its group held
nothing, `group remove` retired the group, and `backup` succeeded without its files.

**Cause.** The command gives the volume its name in one commit, and sets `is_attached` in the table in another. Every other
command went by that flag.

**Fix.** `note_named_volumes` looks for the name of each volume that lacks the flag. Drain, move, group remove, backup, fsck,
quotas and snapshots go by the name, and fail if they cannot find out. `volume create` checks, before and after it attaches the
name, that its group has not been removed.

**Cost.** One listing for each half-made volume.

**Test.** `tests/system/cluster/test_counts_of_volume_replicas.py`: `test_a_group_is_not_removed_with_a_volume_that_users_have_written_to` and the
one after it.
