# On a shared host, a folder of mode 0711 can be watched from inside

Bug: host1
Found by: the author of the fix for s12

**How it showed.** Eve changes into Alice's folder of mode 0711, watches `.`, and hears the names that users of the host use
in it. It was found while fixing s12.

**Cause.** A watch on `.`, on `..` or through `/proc/self/fd` sends the daemon no request at all, and whoever may search a
folder must be given its node.

**At first.** None was found. A node for each user makes `getcwd` fail for all but the last user to pass, and unmounts whatever is
mounted below. `default_permissions` closes the hole, but judges every call by the groups of the login rather than the
directory's. Access lists that the daemon makes up, with an entry for each user of the host, would mend that for opens only. We have
not built it, since the kernel would still refuse `chgrp` to a group joined since the login, give an owner's rights by the local uid, and ask for the attributes
of every folder in every path. Refusing `chdir` into such a folder is not enough, since `..` leads to it from any folder below, and refusing those too would close
every home folder of mode 0711. What would work is a mount for each user.

**In the kernel's source.** The only check is `path_permission(path, MAY_READ)` in `inotify_find_inode` (`fs/notify/inotify/inotify_user.c`). Without `default_permissions`, `fuse_permission`
(`fs/fuse/dir.c`) asks the daemon only for `access`, `chdir` and the running of a file, and allows all else.

**Removing the watch.** The daemon is root, and could find such a watch in `/proc` and remove it through `pidfd_getfd`. That is no guard: Eve can set it again at once,
or keep its descriptor in a socket, where `/proc` does not show it. It was not built.

**Fix.** [The kernel checks modes too](../one-inode-for-all.md), for which P89 and P91 were narrowed.

**Test.** `test_a_folder_that_can_only_be_searched_cannot_be_watched_from_inside`.
