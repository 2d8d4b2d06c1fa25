# A `flock` on a folder has one holder on each machine

Bug: known14. **Not fixed.**
Found by: a review of the known issues

**How it showed.** `flock FOLDER COMMAND` succeeds on two machines at once, if either uses the plain mount.

**Cause.** `fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock`, so the kernel grants the lock from its own table and sends nothing.

**Fix.** None is possible for a daemon. It gets the same requests from a program that opens a folder and locks it as from one that only opens it. Its one means
of refusal is to hold a conflicting lock in its own kernel beforehand. So with a folder open on two machines, one daemon must hold that, and `flock -n` there is
refused a lock that nobody has, of which the daemon hears nothing either. Shared locks would exclude each other too.

**Other ways.** Showing a folder as a file to an `open` without `O_DIRECTORY` would bring the request, and break `fsync`, `fchdir` and `openat` on it. Reading
`/proc/locks` tells only afterwards. Jobs take such locks on the servers.

**Test.** `test_a_lock_on_a_folder_has_one_holder`, an expected failure.
