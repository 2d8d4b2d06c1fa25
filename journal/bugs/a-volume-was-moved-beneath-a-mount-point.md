# A volume was moved beneath a mount point

Bug: rescue6
Found by: a tester of the operator's tools

**How it showed.** A volume was moved to a server whose other volume was lost for want of that disk. The old group deleted its copy. With the disk
back, the moved volume was lost, and the manual does not say where its store is. Renaming folders stood in for the mount.

**Cause.** Read in the code: `Host::open` accepts an empty `data/volumes`, and `Host::match` lets volumes arrive there.

**Fix.** None yet: it is open.

**Test.** `test_no_volume_is_moved_beneath_the_mount_point_of_a_missing_disk` in `test_disks_that_did_not_mount.py`.
