# The mount was closed to its user after newgrp (partly open)

Bug: user1
Found by: a tester who worked as an ordinary user

**How it showed.** After `newgrp` or `sg`, every call on the user's own mount gave `EACCES`, and `ahead run` said that the current folder was gone.

**Cause.** Without `allow_other`, `fuse_allow_current_process` (`fs/fuse/dir.c`) wants all three of the caller's group ids to be the mounter's. The
daemon is not asked.

**Fix.** `allow_other` is the only way past that check. With it the daemon refuses other uids itself, unless they use a descriptor that was handed to them.
But the kernel would let them watch the mount's root unasked, and so hear the names used there. So the option is given only if a folder above the mount point
is the user's own and closed to everybody else, as a home of mode 0700 is. New files get the caller's group, as on a shared host. The gate and the exit file
have the option whenever it is permitted, as root's always had.

Commands knew a shared host's mount by `allow_other`. FUSE shows no option of a daemon's making, so a user's own now also has `dirsync`, which does nothing there.

**What remains.** The option takes root, or `user_allow_other` in `/etc/fuse.conf`. Without that, or where others can reach the mount point, the user is still refused,
and `ahead run` now says why. A mount that is made in a user namespace of the daemon's own admits only that namespace. A mount in a closed folder, with a symlink
at the mount point, would change what `pwd -P` and a build's dependency files say.

**Cost.** The folder above is checked only as the daemon starts. If its user opens it later, others can watch the mount's root until the next start. A daemon that is
not root's may not inspect a process of another group, and serves it as it does one that is not dumpable.

**Test.** `test_the_share_stays_open_to_its_user_after_newgrp` and the four after it, of which the last is an expected failure. They run root's daemon, since no test
may change `/etc/fuse.conf`. An ordinary user's daemon has not been tried with the option.
