# A volume was moved beneath a mount point

Bug: rescue6
Found by: a tester of the operator's tools

**How it showed.** A volume was moved to a server whose other volume was lost for want of that disk. The old group deleted its copy. With the disk
back, the moved volume was lost, and the manual does not say where its store is. Renaming folders stood in for the mount.

**Cause.** Read in the code: `Host::open` accepts an empty `data/volumes`, and `Host::match` lets volumes arrive there.

**Fix.** A single server copies no volume until it has opened all of its own and none is lost. The move waits, and says why.

**What is left.** `ahead volume create` can still put a new volume beneath the mount point. Refusing that was tried, and taken out: it also barred new
volumes after group 1 had lost its disk for good, which `test_volume_tables_after_an_old_disk.py` relies on. And nothing shows that the disk is missing on a server
that has no volume on it yet.

**Cost.** No volume moves to a single server whose volume is lost for another reason either, until that is restored or given up.

**Test.** `test_no_volume_is_moved_beneath_the_mount_point_of_a_missing_disk` in `test_disks_that_did_not_mount.py`.
