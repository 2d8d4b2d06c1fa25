# A waiter behind a gateway gets no turn at a lock

Bug: kernel5
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A program waits in `flock` over NFS 4.1. A colleague begins to wait four seconds later, and gets the lock first. On a mount the earlier waiter does. A lone NFS waiter took 33 s over a lock that was released after about 2 s.

**Cause.** By reading: the gateway never sets `Mutation::kWaits`, so `LockTurns` keeps no place for it. And Linux's 4.1 client asks again only after 30 s, as it expects a call-back that the NFS server never makes for a FUSE lock.

**Fix.** None yet. Keep a place on the servers for an owner that was refused. That is hard, since Linux 6.1 does not tell the daemon whether the client will wait. At least nfs.md should give the 30 s.

**Test.** `test_a_waiter_for_a_lock_goes_before_later_ones` in `tests/nfs/outages_and_rivals.py`.
