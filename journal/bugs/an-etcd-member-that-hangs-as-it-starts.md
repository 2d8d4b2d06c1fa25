# An etcd member that hangs as it starts is never restarted

Bug: storeb3 (open)

**How it showed.** With a stand-in for etcd that hangs once, its server says "its etcd member is starting, or has no majority"
until somebody restarts it. The group works meanwhile, with no spare. 162 rounds of random damage to a member's file made none hang.

**Cause.** A member says nothing until it has found a majority, so `LocalMember::watch` counts silence only after a first answer.

**Fix.** None tried. A limit would have to count only while the others work, and grow, since a large member takes long to start.

**Test.** `test_a_member_of_etcd_that_hangs_as_it_starts_is_started_again` in `test_cluster_recovery.py`, expected to fail.
