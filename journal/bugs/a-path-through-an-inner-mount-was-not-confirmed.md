# A path through a mount inside the share was never confirmed

Bug: libs5
Found by: a tester who read the kernel

**How it showed.** `a/inner/file` was found after a colleague's rename of `a` had returned.

**Cause.** The guesses were left open for a further request. But the kernel crossed to the other file system, and sent none.

**Fix.** A name is confirmed at once if the caller has a mount point of that name on the share.

**Cost.** The caller's table of mounts is read once for each path on the plain mount that leaves a guess open.

**Test.** `test_a_path_through_a_mount_inside_the_share_is_never_stale`.
