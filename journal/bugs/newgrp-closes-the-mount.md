# The mount is closed to its user after newgrp (open)

Bug: user1
Found by: a tester who worked as an ordinary user

**How it showed.** After `newgrp` or `sg`, every call on the user's own mount gives `EACCES`.

**Cause.** Without `allow_other`, `fuse_allow_current_process` (`fs/fuse/dir.c`) wants all three of the caller's group ids to be the mounter's. The
daemon is not asked.

**Fix.** None. `allow_other` is the only way past that check for an ordinary caller. It takes root or a line in `/etc/fuse.conf`, and it admits every
user of the machine to what the kernel does unasked: a watch on the mount's root would tell them the names used there. A shared host's mount has the
option, and does not have this bug.

**Test.** `test_the_share_stays_open_to_its_user_after_newgrp`, an expected failure.
