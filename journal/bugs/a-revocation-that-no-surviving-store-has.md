# A revocation that no surviving store has is lost in a new founding (partly fixed)

Bug: host9
Found by: a review of the fixes for shared hosts, locks and revocation

**How it showed.** After most disks had been lost, a revoked user got in until the operator ran `ahead user list`. This is what was left of
[a20](a-new-founding-undid-a-revocation.md).

**Cause.** A founding goes on from a store, which was flushed only every 10 s.

**Fix.** A server now flushes within 0.1 s of applying a revocation. If the only surviving server was down at the time, or is lost before
that flush ends, no server has any trace of it, and none can tell such a store from one that is complete. Admitting nobody until the
operator has run `user list` would close that, but the cluster's folder may be lost with the disks.

**Cost.** A flush for each revocation.

**Test.** `test_a_revoked_user_is_shut_out_from_the_start_of_a_new_founding`, whose case `down` is an expected failure.
