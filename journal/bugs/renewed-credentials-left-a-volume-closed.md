# Renewed credentials left a volume closed to a host's users

Bug: rights15
Found by: a tester of rights

**How it showed.** A host was given a further volume. Users who had met it before got `EACCES` there until the daemon restarted.

**Cause.** A link that was refused before its first welcome stopped for good.

**Fix.** Unless it is its client's first, such a link dials again for any work that comes ten seconds or more after the refusal.

**Cost.** A refused connection every ten seconds while somebody keeps trying a barred volume.

**Test.** `test_renewed_credentials_open_a_volume_to_every_user_of_a_shared_host`.
