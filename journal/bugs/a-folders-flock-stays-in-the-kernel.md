# A `flock` on a folder had one holder on each machine

Bug: known14. **Fixed in part.**
Found by: a review of the known issues

**How it showed.** `flock FOLDER COMMAND` succeeded on two machines at once, if either used the plain mount. Four workers that counted to 60 under such a lock reached 29.

**Cause.** `fuse_dir_operations` (`fs/fuse/dir.c`) has no `flock`, so the kernel grants the lock from its own table and sends nothing.

**No exact fix is possible.** A daemon gets the same requests from a program that opens a folder and locks it as from one that only opens it. Its one means
of refusal is to hold a conflicting lock in its own kernel beforehand. So with a folder open on two machines, either both are granted the lock, or one is refused a lock that nobody has.

**Fix.** That argument is about the call's own answer, and we had taken it to cover the lost updates too. But the daemon does hear all that the holder then does on the share.

- Before it serves a request, it reads `/proc/PID/fdinfo` of the open folders. If the caller or an ancestor has a lock, the request waits until the servers have granted it.
  From then on it is an ordinary lock, with its fence. A thread for each folder looks every 0.1 s, for an unlock, or a holder that makes no request.
- As a folder is opened, the daemon asks the servers about its lock, and takes another client's in its own kernel until that ends. So `flock` itself waits or fails.

**Cost.** A round trip more for each such open, as for the `fsync` of a folder, and two calls on `/proc` in every request for each that is open. A release reaches other machines
up to 0.1 s late. A holder that waits inside a change of names holds the kernel's lock on that folder meanwhile.

**What remains.**
- If the colleague's lock came after the open, or had not reached the servers, `flock -n` succeeds and the next call on the share waits. Work elsewhere is not kept apart in between.
- The lock still holds on one machine only if the folder was opened with `O_NONBLOCK`, as `opendir` and `fts` do, or by a job and then locked by its plain program.
  So it does if the holder hides its descriptors, or beyond 32 open folders of a process and 256 of a user.

**Other ways.** Claiming the lock at each open would shut out everybody else for a program that only has the folder open. Showing a folder as a file would bring the request, and break `fsync`,
`fchdir` and `openat` on it. `/proc/locks` stops every lock on the machine while it is read. Trying the lock from the daemon would now and then refuse a program's own try.

**What the first version broke.** A job takes a folder's lock both in the kernel and on the servers. With a descriptor that it had inherited, the mount then asked for the same lock,
and they waited for each other. Such a lock is now left to the mount.

**Test.** `tests/system/locks/test_folder_locks.py`. Its last test is the expected failure.

**Since then.** The lock is [claimed at the folder's open](../folder-locks.md), so any wait is inside `flock`, and no request or job waits for it.
