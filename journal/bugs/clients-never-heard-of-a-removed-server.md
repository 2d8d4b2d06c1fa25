# Clients never heard of a server's revocation

Bug: admin3
Found by: a developer who was fixing or testing that area

**How it showed.** With a removed server's key, at its old address, a thief's server was taken for the cluster by any client that
had that address.

**Cause.** Only servers kept a list of revoked certificates.

**Fix.** Each Pong lists the servers that are out of the cluster. The client refuses those from then on, and keeps the list in its
folder, under the authority's name. A client that has reached no true server since the removal has no way to know.

**Cost.** An added field in Pong.

**Test.** `test_a_removed_servers_key_cannot_pose_as_a_server_to_a_client` in `tests/system/security/test_revoking_servers.py`.
