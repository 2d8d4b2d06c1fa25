# A server that lagged in a volume counted as a full copy

Bug: c12
Found by: the review that listed the bugs

**How it showed.** With one server behind in a volume, `status` said that one more might fail, and `cluster remove` let
both others go. The volume never had a sequencer again.

**Cause.** Positions were compared only in the group's own log. Of the other volumes a server said just that it had once
caught up.

**Fix.** `remove` reads each volume's head from etcd, and needs a majority of those that stay to have applied it. For
`status`, each server counts laps: one ends when all its volumes have got as far as their logs reached when it began. A
spare must finish two while `status` waits.

**Cost.** `status` takes about 0.1 s longer in a group with volumes. Reports have a new member, which older programs
ignore.

**Test.** The last two tests of `test_counts_of_volume_replicas.py`.
