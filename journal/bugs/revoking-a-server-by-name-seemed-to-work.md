# Revoking a server by its name seemed to work

Bug: sops15 (a)
Found by: a tester of the operator's tools

**How it showed.** `ahead user revoke DIR server-2 --unlisted` reported success, and that server went on working.

**Cause.** Revocations by name are for users alone, and `--unlisted` takes any name.

**Fix.** Such a name is refused, with a pointer to `ahead cluster remove`.

**Cost.** A user who is called so, and was added with another copy of the folder, must be revoked by serial number.

**Test.** `test_a_server_cannot_seem_to_be_revoked_as_a_user` in `test_revoking_servers.py`.
