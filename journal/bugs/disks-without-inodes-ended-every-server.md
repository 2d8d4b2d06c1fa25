# Disks that run out of inodes end every server

Bug: disk7
Found by: a tester of full, slow and failing disks

**How it showed.** Something else has taken all but ten inodes of each server's file system. Nobody gets `ENOSPC`, and after a few writes all three servers end.
It is rare, since the servers themselves need few inodes.

**Cause.** Read, not confirmed. `is_nearly_full` looks only at bytes, and each blob takes an inode on every server.

**Fix.** None yet. Count a disk with few free inodes as nearly full, unless its file system reports none at all, and show them in the metrics.

**Test.** `test_disks_that_are_nearly_out_of_inodes_refuse_writes`, in
`tests/system/test_disk_reserve.py`.
