# A returning group admitted a revoked user for a moment

Bug: admin4
Found by: a developer who was fixing or testing that area

**How it showed.** A user who was revoked while a group was down got in during its first tenths of a second.

**Cause.** Its servers opened their ports first, then asked for the table, and obeyed its revocations only once each volume had
logged them.

**Fix.** A server of a later group asks for the table before it opens a port, and refuses whomever any table that it adopts
revokes. A group that cannot reach the first one cannot know, and must still serve; `user revoke` has then failed and said so.

**Cost.** Such a server starts up to 2 s later while a server that it asks is silent.

**Test.** `test_a_group_that_returns_never_admits_a_user_who_was_revoked_meanwhile` in `tests/system/security/test_revoking_servers.py`.
