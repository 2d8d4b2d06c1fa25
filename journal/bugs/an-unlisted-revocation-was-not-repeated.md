# A revocation of an unlisted user was not repeated after a disaster

Bug: uops1
Found by: a tester of the operator's tools

**How it showed.** A user was revoked with `--unlisted` after the last backup, and the servers were lost. Neither `restore` nor `user list` from the same
folder revoked her again, and both succeeded.

**Cause.** Both went through the certificates that the folder had issued, and hers was not among them.

**Fix.** They go through all names in `authority/generations`. An unlisted serial number is now noted in `authority/unlisted`, which they read too.

**Cost.** That folder, which older releases ignore.

**Test.** `test_a_revocation_of_an_unlisted_user_is_repeated` in `tests/system/security/test_lost_revocations.py`.
