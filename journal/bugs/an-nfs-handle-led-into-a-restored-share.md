# After a restore, an old NFS handle led to another file

Bug: gateway2
Found by: a tester of the NFS gateway

**How it showed.** A program had a log open over NFS while the gateway moved to a restored cluster. Its next line was saved in a source
file.

**Cause.** A handle was the inode's number and its snapshot's id. A new cluster gives out the same numbers.

**Fix.** The handle's generation has 32 bits of the share's random id mixed in. The root's stays 0, as the kernel wants, so machines need
not mount again.

**Cost.** Handles from 0.3.0 are stale after the gateway's upgrade, since they are just those that could lead astray.

**What remains.** Old disks that an operator vouches for keep their share's id.

**Test.** `test_a_handle_from_before_a_restore_leads_to_no_other_file` with real NFS, and `test_a_handle_of_another_share_is_stale`.
