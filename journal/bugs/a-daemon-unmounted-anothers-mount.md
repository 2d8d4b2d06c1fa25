# A daemon that stopped unmounted whatever was at its path

Bug: deps4
Found by: a tester who read our libraries

**How it showed.** After `umount -l` of a busy mount, a tmpfs was mounted in its place. Stopping the daemon unmounted that, with its files.

**Cause.** We took libfuse to unmount only its own mount. It goes by the path.

**Fix.** The device at the path is compared first. After the session has ended, the mount must be dead too, since a newcomer can be given
the same number.

**Cost.** None.

**Elsewhere.** A gateway's daemon made the same call, and now shares this code.

**Test.** `test_a_daemon_unmounts_only_its_own_mount`.
