# A restarted client showed an access list that the servers had lost

Bug: mnt6
Found by: a tester of the mount

**How it showed.** A server came back with an earlier disk. A restarted client still showed a lost grant, and its `setfacl -m` saved that
again.

**Cause.** Lists, extended attributes and successors are cached as chunks that are named by inode and version. Forgetting a volume dropped
its inodes and kept its chunks, and the new history used the same versions.

**Fix.** [Every start now hashes the cache](damage-to-a-cleanly-stopped-cache-was-served.md), which drops all chunks that are not named by
their content. A volume is forgotten only at a start.

**Cost.** Lists and attributes are fetched again after each restart.

**Test.** `test_a_restarted_client_shows_no_access_list_that_the_servers_have_lost`.
