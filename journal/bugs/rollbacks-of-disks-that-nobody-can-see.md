# Saved writes are lost to rollbacks of disks that nobody can see

Bug: B16 (open)
Found by: the review that listed the promises

**How it showed.** Servers 1 and 2 save a write while 3 is down. Both are then rolled back, with no sign of it, and the group serves the older file. So it does if only 1 is rolled back, and
the operator vouches for 1 and 3 while 2 is down. When we then started 2, its etcd member did not start, and it had no vote after 100 s.

**Cause.** In the first case no disk has the write or any trace of it. In the second, the operator's word overrides the wait that would have found it. A server that is resumed from a snapshot of its
memory does not start, and so makes no check of its disk.

**Fix.** None can bring back a write whose every copy is gone. To notice the loss would take a counter that cannot be rolled back, outside the servers' disks and memory. A wrong `vouch` can
be prevented only by having none, and then a group that has lost its majority and one server for good could not resume.

**Cost.** None.

**Test.** `tests/system/test_unseen_rollbacks_of_disks.py`, expected to fail. A snapshot of memory has no test, since that takes a virtual machine.
