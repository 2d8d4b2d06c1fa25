# An access list that had left the cache was shown as none

Bug: mnt26
Found by: a test of the gateway, once every start dropped the cached lists

**How it showed.** After a restart, a gateway refused a user whom a folder's list let in. By the same path, `setfacl -m` on a mount would
start from no list, and save that.

**Cause.** If the cache had an inode and not its list, the client asked the servers and read the list from the reply. The fetcher had
emptied that reply of its facts. Only a crash or an eviction led there, so no test had.

**Fix.** The fetcher leaves the lists in the reply. An inode that has gone gives `ESTALE`, and not "no list".

**Cost.** None.

**Elsewhere.** Nothing else in the client reads facts from such a reply.

**Test.** `test_an_access_list_that_has_left_the_cache_is_fetched_again`.
