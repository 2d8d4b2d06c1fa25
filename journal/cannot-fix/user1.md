# After `newgrp`, a mount can be closed to its own user

**What happens.** Unless `/etc/fuse.conf` has `user_allow_other`, or the daemon is root's, every call by the user's other groups gets `EACCES`. So it does if other users can reach the mount point.

**The way round.** The two lines that the installation guide gives for a workstation. `ahead doctor` fails without them, if the user has a second group. A shared host needs neither.

**Proof.**

1. Without the mount option `allow_other`, the kernel compares the caller's uids and gids with the mounter's, and refuses any other before it sends a request. So no daemon can answer otherwise.
2. An ordinary user mounts through `fusermount3`, which gives that option only if root has put the line in `/etc/fuse.conf`. A mount that the daemon makes in a user namespace of its own admits only that namespace.
   A package that added the line would widen what every user of the machine may mount, which is its administrator's choice.
3. With the option, the kernel lets any user who can reach the mount point set an inotify watch on it, with no request, and so hear the names that are used there. Only `default_permissions` makes it ask first.
   It then also judges every file by this machine's uids and groups, which on a workstation need not be the share's. So the daemon takes the option only below a folder that is closed to others.

The first two make the missing line unfixable. The third is a choice between this refusal, a leak of names, and refusals for each user whose ids differ from the share's.
So the third is a price and no impossibility. A daemon whose ids are the share's could take `default_permissions`, at a request for each check, as [a shared host does](../one-inode-for-all.md).

**Test.** `test_a_mount_that_other_users_can_reach_stays_open_to_its_user_after_newgrp`, an expected failure. No test may change `/etc/fuse.conf`, so it shows the third case.
