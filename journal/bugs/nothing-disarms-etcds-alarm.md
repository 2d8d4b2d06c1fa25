# Nothing disarmed etcd's alarm

Bug: storeb4 (what c14 left)
Found by: a tester of the fix for c14

**How it showed.** A group whose etcd had once reached its quota, as the previous release allowed, chose no sequencer, even
after restarts and with room to spare. Nothing was lost.

**Cause.** The alarm is part of etcd's state, and refuses every put. The fix of c14 only kept it from being raised.

**Fix.** A server whose member reports that alarm disarms it, at most once a second. A member is started with a quota that leaves it
an eighth to spare above its file's size, so that a sequencer can be chosen and trim the log. Other alarms, and an etcd that is not ours, are left alone.

**Cost.** None.

**Test.** `test_a_group_whose_etcd_once_reached_its_quota_works_again_when_there_is_room` in `test_cluster_recovery.py`. No test fills a
file to the real quota.
