# One user's subordinate uids started clients without end

Bug: host7
Found by: a review of the fixes for shared hosts, locks and revocation

**How it showed.** Each uid that touched a shared host's mount got a client, with threads, connections and a cache on disk. A user who
runs containers has 65,536 uids, and could use up the daemon's descriptors and the host's memory.

**Cause.** Nothing counted the clients.

**Fix.** Only 64 uids that the host's name service does not know get a client. Accounts are not limited, since only an administrator makes them.

**Cost.** One user can take all 64 places until the daemon restarts, and other users' containers then get `EACCES` unless they run as an account.

**Test.** `test_a_users_subordinate_uids_cannot_start_clients_without_end`.
