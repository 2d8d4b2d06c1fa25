# On a read-only mount, a watch on `.` or on the mount's root hears nothing

**What happens.** A read-only mount refuses an inotify watch with `ENOMEM`, so that its program falls back on polling. A watch on `.` or on the mount's root is accepted instead, and stays silent.

**The way round.** Poll, watch from a job or by a path with a name in it, which is refused, or use a mount that is not read-only.

**Proof.** It holds for as long as the kernel is told that the mount is read-only, which is what `statvfs` and `/proc/mounts` must show.

1. It cannot be refused. Such a path has no name to look up, and `inotify_add_watch` sends no request of its own.
2. It cannot be told. FUSE has no message that raises an event for a new name or new content. The kernel raises one only for a call that has succeeded on that file system, and on one that is read-only it refuses every such call
   before the daemon is asked, the daemon's own too.

With `default_permissions` the kernel would ask for the folder's attributes, which the daemon could refuse if it can see the call. But that option judges every file by this machine's uids, which on a workstation need not be the share's.

**Test.** `test_a_watch_on_the_working_folder_hears_a_new_name`, an expected failure.
