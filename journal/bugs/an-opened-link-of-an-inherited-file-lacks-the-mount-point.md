# An opened link of an inherited file lacks the mount point (open)

Bug: closing4
Found by: a tester of the fix for [an inherited file's path](an-inherited-file-loses-its-path-at-a-restart.md)

**How it showed.** After a restart of the daemon, a job opened `/proc/self/fd/0` with `O_PATH | O_NOFOLLOW`. `readlinkat` of that descriptor gave `/input`.

**Cause.** Presumably that `add_lost_mount_point` is reached only when the link is named by its path.

**Fix.** None yet: it is open.

**Test.** `test_opened_links_of_inherited_files.py`.
