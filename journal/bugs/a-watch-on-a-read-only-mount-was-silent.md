# A watch on a read-only mount was silent

Bug: known12
Found by: the review that listed the bugs

**How it showed.** The watch was accepted, and never heard a colleague's change.

**Cause.** An echo is a change to the kernel, which refuses it on a read-only file system before it asks the daemon.

**Fix.** The watch is refused, so that its program falls back to looking. A job gets `EOPNOTSUPP`. On the mount the look-up fails with `ENOMEM`, and
the log says why: for any error but that and `EINTR`, `fuse_dentry_revalidate` of Linux 6.1 drops the name and what is mounted on it.

**What was weighed.** A writable file system under a read-only mount, with a second mount for the echoes, takes root.

**What remains.** On the plain mount a watch on `.` or on the root sends no request, and so cannot be refused.

**Cost.** A program that cannot do without its watch now fails there.

**Test.** `test_a_watch_on_a_read_only_mount_hears_or_is_refused`.
