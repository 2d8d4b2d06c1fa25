# Older kernels

Everything was developed on a kernel far newer than any that our users have. `tests/on-kernel` boots one of Debian's under QEMU, with this machine's files.

## The mount gave stale pages before Linux 5.16

The daemon makes the kernel drop a file's pages by opening the file itself. Before 5.16 (FUSE 7.35, `FOPEN_NOFLUSH`) the close that follows takes the
kernel's lock on the file, which the caller being served may hold, as `lseek` does during a GETATTR. So on such kernels four of the drops were simply
left out: an open file missed a colleague's change that kept its size and time, followers of a log could read zeros, and users of a shared host missed each other's stores.
RHEL 8 and 9.0 have such kernels.

Only the open does the dropping, and nobody needs to wait for the close. It is now left to another thread, and the four exceptions are gone.

| Who closes | Verdict |
|---|---|
| A new thread each time | Built first. When threads run out, calls share one spare thread, and a close that waited there would hold up the request that it waits for. |
| One thread for all of a user's closes | Chosen. It costs an idle thread. While one close waits, later ones keep their descriptors. |
| That thread on every kernel | Not built. For a moment the daemon would still have the file open, so `F_SETLEASE` could fail on kernels where it now works. |

`test_older_fuse.py` repeats ten tests with a shim that makes the kernel's offer that of 4.18. The daemon then asks for no `FOPEN_NOFLUSH`, so its closes really take the lock.
The two cases of the missed change failed before. The zeros did not show in one run before the change, so for those the tests show only that nothing deadlocks.
With that shim and the seccomp filter for 4.18, 78 further tests of the mount and of shared hosts passed once.
