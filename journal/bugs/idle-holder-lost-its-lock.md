# An idle holder lost its lock under a short lease

Bug: tcore3
Found by: a tester of the servers

**How it showed.** With `lock_lease = "1s"`, which is accepted, a colleague got the `flock` of a holder that was connected but
idle.

**Cause.** An idle link sent a ping every 2 s, whatever lease the server had announced.

**Fix.** It sends four in each lease, if that is more often.

**Cost.** None at the default of 60 s.

**Test.** `tests/system/locks/test_short_lock_leases.py`.
