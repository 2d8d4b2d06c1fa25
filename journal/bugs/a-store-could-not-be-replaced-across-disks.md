# A store could not be replaced across disks

Bug: packs4
Found by: a tester of the servers' disks

**How it showed.** With `data/cluster` on its own disk, a server copied a store for ever, and each time said "Invalid cross-device link".

**Cause.** The copy landed in `cluster/passing`, and was renamed to `store`. With `store` as the mount point, it could not be renamed at all.

**Fix.** If the two are on different mounts, copies and loans pass through a folder within the store, and its files are moved one by one. `CURRENT`
goes first and comes last, so a crash leaves nothing that opens as half a store.

**Cost.** None.

**Test.** `test_a_server_whose_log_is_on_another_disk_can_copy_a_store`.

**Also looked at.** Setting a store aside after a new founding had the same rename, and now uses the same code.
