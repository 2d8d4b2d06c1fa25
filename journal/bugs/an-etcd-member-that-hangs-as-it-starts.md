# An etcd member that hung as it started was never restarted

Bug: storeb3
Found by: a tester of the fixes for the store and etcd

**How it showed.** With a stand-in for etcd that hangs once, its server said "its etcd member is starting, or has no majority"
until somebody restarted it. The group worked meanwhile, with no spare.

**Cause.** A member says nothing until it has found a majority, so `LocalMember::watch` counted silence only after a first answer.

**Fix.** Before that, silence counts while the other members work. After 8 s of it the member is started again, and each further try gets
twice as long, since a large member takes long to start. This never counts towards rebuilding the member.

**Cost.** A member that needs more than 8 s to start takes up to three times as long.

**Test.** `test_a_member_of_etcd_that_hangs_as_it_starts_is_started_again` in `test_cluster_recovery.py`.
