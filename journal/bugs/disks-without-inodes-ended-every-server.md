# Disks that run out of inodes end every server

Bug: disk7
Found by: a tester of full, slow and failing disks

**How it showed.** Something else has taken all but ten inodes of each server's file system. Nobody gets `ENOSPC`, and after a few writes all three servers end.
It is rare, since the servers themselves need few inodes.

**Cause.** `is_nearly_full` looks only at bytes, and each blob takes an inode on every server.

**Fix.** Inodes have a reserve too: 16,384, or a quarter of all.

**Cost.** None.

**Test.** `test_disks_that_are_nearly_out_of_inodes_refuse_writes`, in
`tests/system/server_disks/test_disk_reserve.py`.
