# A restore revoked the new cluster's own server

Bug: a4
Found by: the review that listed the bugs

**How it showed.** After a restore, the server with the number of one that the old cluster had removed was refused for good, and
jobs over two volumes never ended.

**Cause.** A server's serial number is its own small number, and the backup's revocations were repeated under any authority.

**Fix.** A backup names its authority, and servers' revocations are repeated only under the same one, with those that the folder
shows. A server that the new cluster uses is never revoked. For a backup of 0.2, which names no authority, all others are, and new
servers pass over revoked numbers.

**Cost.** An added field in the backup.

**Test.** `test_a_restore_does_not_revoke_the_new_clusters_own_servers` in `tests/system/backup/test_restores.py`, and
`tests/system/security/test_revoking_servers.py`.
