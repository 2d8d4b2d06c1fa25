# Saved writes are lost to rollbacks of disks that nobody can see

Bug: B16 (open)
Found by: the review that listed the promises

**How it showed.** Servers 1 and 2 save a write while 3 is down. Both are then rolled back, with no sign of it, and the group serves the older file. So it does if only 1 is rolled back, and
the operator vouches for 1 and 3 while 2 is down. When we then started 2, its etcd member did not start, and it had no vote after 100 s.

**Cause.** In the first case no disk has the write or any trace of it. In the second, the operator's word overrides the wait that would have found it. A server that is resumed from a snapshot of its
memory does not start, and so makes no check of its disk.

**Fix.** None can bring back a write whose every copy is gone. To notice the loss would take a counter that cannot be rolled back, outside the servers' disks and memory. A wrong `vouch` can
be prevented only by having none, and then a group that has lost its majority and one server for good could not resume.

With a wrong `vouch` the write is not destroyed. We started the server that had it, and watched it for 30 s: it stayed out, its store was left on its disk, and `fsck` of the
group was clean.

For the snapshot of memory we built a fix, and did not keep it. A server that has been paused, or has not heard a majority, stopped its etcd member and asked its peers as it does at a
start. The test below then passed 7 times of 7, since the group waited for the dead server. But `test_without_a_majority_clients_wait_then_fail_and_say_why` failed. And by that rule,
while one server is down, a stall of 0.6 s in either of the others would stop the share until an operator came. Nor would it be exact: the etcd member wakes at the same moment as
its server, and a third server that was merely some milliseconds behind has never been out of touch. To the two that resume, the snapshot is just the same as the failure of one server,
which they must survive.

**Cost.** None.

**Test.** `tests/system/server_disks/test_unseen_rollbacks_of_disks.py`, expected to fail. The snapshot of memory is a paused server, whose lost future is played by a twin in a network of its own.
