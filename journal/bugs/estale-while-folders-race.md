# A call on the mount gave ESTALE while folders were being moved

Bug: mount2
Found by: a developer who was fixing or testing that area

**How it showed.** Six programs on two clients made, moved and removed the same folders, and an `rmdir` failed with `ESTALE`,
which a local disk never gives. It showed in one run in twenty, and never at 6784f15.

**Cause.** The kernel walks a path again only once after `ESTALE`, and the fixes of [m20](a-rename-killed-a-folder-that-had-moved.md) and
[p1](a-file-behind-a-closing-folder-was-missing.md) could both give it on that second walk: when the folder that was to be removed had just been moved, and when a folder
on the way had just gone out of reach.

**Fix.** Neither needs the kernel any more. On its last walk an empty folder that may be removed is given a stand-in, so it does not matter
which folder the kernel marks as dead; one that was not empty gives `ENOTEMPTY`. And when a folder on the way is out of reach, the daemon
itself goes back along the path, to find the name that has changed or the folder that has been closed.

**Cost.** A round trip or so in those races.

**Test.** `test_racing_clients_get_only_the_errors_of_a_local_disk` in `tests/system/mount/test_mount_sharing.py`. In `tests/system/mount/test_mount_folders.py`,
`test_a_folder_that_is_exchanged_during_every_walk_gives_no_estale` and the one after it lose the race every time.
