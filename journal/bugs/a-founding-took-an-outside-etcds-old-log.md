# A founding took whatever log an outside etcd already had

Bug: setup4
Found by: a tester of the operator's tools

**How it showed.** With `etcd` set in `[cluster]`, two of three disks are lost, and the survivor lacks a last large write. After the four steps of a
new founding every server logs "it is in the cluster", and `status` shows three times "follower; behind". No sequencer had come after 100 s, and
nothing says why. Likewise a second group that is given the same etcd, with the usual prefix, takes itself for part of the first: it copies that
group's store, and `status` says "no server answers". A second share says without end that it cannot copy a store. The first group went on serving in
each case.

**Cause.** Read; another `etcd_prefix` cures both cases. `EtcdLog::found` writes only if the prefix has no epoch, and `LocalMember::start_voting`
joins whatever founding it then finds, since another founder may have been first. Deleting `data/cluster` empties only a member of our own.

**Fix.** With an outside etcd, a founder joins only a log that it or one of its peers has founded. Otherwise it waits, and asks for a new
`etcd_prefix`.

**Cost.** A founder that dies just after writing the log needs a new prefix too.

**Test.** `test_a_group_that_has_lost_most_disks_is_founded_again_on_the_surviving_store` and
`test_a_second_group_does_not_take_the_first_groups_log_for_its_own` in `tests/system/cluster/test_outside_etcd.py`.

**Wrong guesses.** We expected the newcomers to trim or overwrite the first group's log. They did not in 15 s.
