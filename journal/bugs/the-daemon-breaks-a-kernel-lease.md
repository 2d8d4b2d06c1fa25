# The daemon's own open breaks a program's kernel lease

Bug: bmount3. **Fixed only after a truncation, an allocation, a change of times, a seek or a lock.**
Found by: a tester of the fix for sclient3

**How it showed.** A program on the mount that held `F_SETLEASE`, as Samba does, got `SIGIO` at the first `fstat` after its own `ftruncate`.

**Cause.** The daemon has a file's pages dropped by opening it, and any open breaks a write lease. It took the truncation for somebody else's change.

**Fix.** It no longer does. Other drops remain: after a write to pages that have just been read, at the release of a lock on part of a mapped file, at any lock on a shared host, and rightly after a colleague's change. The kernel does not tell
a FUSE daemon of leases. The other way to drop pages, `FUSE_NOTIFY_INVAL_INODE`, can keep a killed daemon from ever ending: see [self_access.h](../../src/client/fuse/kernel/self_access.h).

`SEEK_DATA`, `SEEK_HOLE` and `utimens` drop pages to [take in stores](later-calls-overtook-a-store.md). They now look for a write lease in the caller's `/proc/PID/fdinfo` first,
and if there is one they drop nothing. The seek then calls the whole file data, which POSIX allows, and which can miss no store.

A lock dropped the pages after any write, the holder's own too. It now spares the holder of a write lease, if the file's version shows that only its own saved writes have changed it.

**Cost.** A lock that follows one's own write reads two more files of `/proc`. The holder of a write lease is shown no holes, and a time that it sets after a store can be overtaken by that store. Those calls read `fdinfo` if the file is open for reading and writing,
which takes about 20 ms if the caller has 1,000 descriptors (dlast3).

**Test.** `test_the_holder_of_a_kernel_lease_does_not_break_it_itself` in `tests/system/mount/test_mount_reading.py`, whose case *time is kept* is an expected failure, and the test after it.
