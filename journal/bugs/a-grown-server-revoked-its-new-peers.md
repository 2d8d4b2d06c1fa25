# A single server that became a cluster revoked its new peers

Bug: storeb1
Found by: a tester of the first fixes

**How it showed.** As the guide says, group 2 was drained and removed, and the single server's data was moved into a new cluster.
That cluster's server 2 was refused for good: by the other servers at the clients' port, and by every client that they told.

**Cause.** As in a4, a server's serial number is its own small number, and `init` counts from 1 again under a new authority. The
stores and the table of volumes brought the old revocations along. A backup of 0.2 that was restored on a single server could
leave such revocations too.

**Fix.** When a founder takes over a single server's log, it drops the revocations of the numbers that its own `server.toml` gives to
the new group, from each store and from the table.

**Cost.** None.

**Test.** The last of `tests/system/security/test_revoking_servers.py`.
