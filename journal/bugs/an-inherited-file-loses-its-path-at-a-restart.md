# An inherited file's path loses the mount point at a restart

Bug: load5
Found by: a tester of the fixes to jobs

**How it showed.** After a restart of the daemon, `readlink /proc/self/fd/1` in `ahead run -- tool >log` gives `/log`. A tool that uses that path would reach a local file.

**Cause.** The link of an inherited file was left to the kernel, which gives its path within the detached mount.

**Fix.** Once the job has lost a daemon, `add_lost_mount_point` puts the mount point in front, for the links of the job's other processes too.
The old mount knows nothing of later renames, so that path is looked up. If it leads to another file or none, the link gives the path by inode, as for any open file of the share whose name cannot be found.

**Wrong guess.** A first attempt treated the link as `OwnLink::descriptor`. That sets `Target::fd`, so `lstat` described the file and not the link.

**Cost.** One more walk for such a `readlink`, after a restart only. Not timed.

**Test.** `test_an_inherited_file_keeps_its_path_after_a_restart`, and the two that follow it.
