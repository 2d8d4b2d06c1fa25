# `syncfs` on the mount returns before the writes are saved

Bug: m16. **Not fixed: the kernel gives an unprivileged FUSE daemon no part in `syncfs`.**

**How it showed.** `syncfs` returned 0 while the only server was paused and a file that was still open had unsaved writes.
`close` and `fsync` do wait, so only writes to open files are at risk, and only if the daemon dies or gives up before they arrive.

**Cause.** The kernel sends no request for it, on purpose: a user's daemon must not be able to stall the machine's `sync`.

**Fix.** None. What we tried, on Linux 7.3:

| Way | What happened |
|---|---|
| Ask for FUSE_SYNCFS | It goes only to virtiofs and `fuseblk`, which needs root and a block device. Later kernels add an INIT flag, `FUSE_HAS_SYNCFS` (bit 43), for daemons that run as root. As root we were offered protocol 7.46 and `flags2` 0x5fd, without it. |
| Keep a dirty page in the kernel while writes are unsaved, and hold back the answer to its WRITE | With a dirty mapping and the server paused, `syncfs` returned 0 in 0.3 ms. The kernel marks FUSE as `SB_I_NO_DATA_INTEGRITY`, and starts its writeback without waiting. |
| Let the kernel hold the writes (`writeback_cache`) | Not built. `syncfs` would not wait for those pages either, and the kernel would ignore other clients' sizes and times. |
| Make every `write` wait for its verdict | Not built. It is exact, but allows 16 writes a second at 60 ms, and gives up the promise that writes leave in the background. `O_SYNC` asks for just this. |

A shared host's daemon is root, and should take `FUSE_HAS_SYNCFS` once there is a kernel to test it on.

**Cost.** None.

**Test.** `test_syncfs_does_not_succeed_before_the_writes_are_saved` in `tests/system/test_mount_saving.py`, an expected failure.
