# A revocation missed a certificate from a lost time

Bug: uops2
Found by: a tester of the operator's tools

**How it showed.** After a backup, a user was revoked and given new credentials. The servers and the cluster's folder then both came back from that backup.
`user revoke` said that it had revoked all her certificates, and she still got in.

**Cause.** It ordered the generation after the last that it knew, which was the one that her second certificate had.

**Fix.** A new generation is also above the time of day, in seconds. That fits the 32 bits until 2106.

**Cost.** None. For this case it trusts the administrator's clock to be later than it was at the lost revocation.

**Test.** `test_a_revocation_covers_a_certificate_that_was_issued_anew_in_a_lost_time` in `tests/system/security/test_lost_revocations.py`.
