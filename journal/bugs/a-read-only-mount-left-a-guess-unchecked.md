# A read-only mount left a guess unchecked

Bug: mnt20
Found by: a tester of the mount

**How it showed.** `flock FILE` gave `EROFS` again and again for a file that a colleague had made.

**Cause.** The look-up said from the cache that the name was absent, and left that for the CREATE to check. On a read-only mount the kernel sends none.

**Fix.** A call that would change something leaves no guess open if its caller can see a read-only mount of the share. That goes by the caller's own table of
mounts, so it covers bind mounts, remounts and other namespaces, and `mkdir`, `unlink` and the rest.

**Cost.** One reading of `/proc/PID/mountinfo` for each such call on the plain mount. Beside a read-only view, a round trip for each name that no lease covers.

**Test.** `test_a_read_only_mount_finds_a_colleagues_new_file_with_o_creat` and `test_a_read_only_view_of_the_mount_finds_a_colleagues_new_folder_with_mkdir`.
