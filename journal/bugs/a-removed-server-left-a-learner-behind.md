# A removed server left a learner in etcd, and no other server could join

Bug: lead10
Found by: a run of CI, in `test_an_empty_disk_rejoins_after_its_first_peers_have_been_replaced`

**How it showed.** After `cluster remove` and `cluster add`, the new server stayed out: "too many learner members in cluster".

**Cause.** A removal takes the server's etcd member first. That server found its member failing and joined as a new one, just after the removal had
looked for such a one for the last time. Then it heard of its removal and stopped. etcd allows one learner.

**Fix.** A server that cannot add its learner removes those that belong to no server of the group, and tries again.

**Cost.** None.

**Test.** `test_a_server_joins_though_a_removed_one_has_left_its_learner_in_etcd`, which plants the learner, since the race is rare.
