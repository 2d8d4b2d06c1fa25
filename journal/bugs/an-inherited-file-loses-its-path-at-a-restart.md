# An inherited file's path loses the mount point at a restart (open)

Bug: load5
Found by: a tester of the fixes to jobs

**How it showed.** After a restart of the daemon, `readlink /proc/self/fd/1` in `ahead run -- tool >log` gives `/log`. A tool that uses that path would reach a local file.

**Cause.** By the code: `read_own_link` in `syscalls/status.cc` asks the kernel about an inherited file, and the kernel gives its path within the detached mount.

**Fix.** None yet. Put the mount point before it if `is_on_former_mount`.

**Test.** `test_an_inherited_file_keeps_its_path_after_a_restart`.
