# A job ignored what was mounted inside the share

Bug: f5
Found by: the review that listed the bugs

**How it showed.** Started in a tmpfs on `project/build`, `rm *.o` removed a file in the share's root. Other jobs read and wrote
the folder that lay hidden under the mount.

**Cause.** The first process took its folder's inode number for one of the share's, and the walk never leaves the share at a mount
point.

**Fix.** `ahead run` looks in the mount table. If anything is mounted inside the share, or the current folder is on another
device, it says so and runs the command on the plain mount. Crossing such mounts in the runtime would also have meant imitating
`..`, `EBUSY` and renames above them.

**Cost.** While such a mount exists, no job that sees it runs ahead.

**Test.** The first two tests of `tests/system/files/test_job_paths.py`.
