# Nothing disarms etcd's alarm

Bug: storeb4 (open; what is left of c14)

**How it showed.** A group whose etcd has once reached its quota, as the previous release allowed, chooses no sequencer, even
after restarts and with room to spare. Nothing is lost.

**Cause.** The alarm is part of etcd's state, and refuses every put. The fix of c14 only keeps it from being raised.

**Fix.** None tried. It takes `etcdctl alarm disarm` and, if the file is still at its quota, a larger quota until the log is trimmed.

**Test.** `test_a_group_whose_etcd_once_reached_its_quota_works_again_when_there_is_room` in `test_cluster_recovery.py`, expected to fail.
