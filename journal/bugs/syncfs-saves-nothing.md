# `syncfs` on the mount returned before the writes were saved

Bug: m16
Found by: the review that listed the bugs

**How it showed.** `syncfs` returned 0 while the only server was paused and a file that was still open had unsaved writes.

**Cause.** The kernel sends no request for it, on purpose: a user's daemon must not be able to stall the machine's `sync`. FUSE_SYNCFS
goes only to virtiofs and `fuseblk`. Nor does it wait for dirty pages, since FUSE is marked `SB_I_NO_DATA_INTEGRITY`.

**Fix.** `syncfs` still begins by waiting for one pass of the flusher thread, and that waits for any dirty inode which somebody else
is writing back. So while there are unsaved writes, a helper process is closing a hidden file with a dirty page, and the daemon
does not answer that page's WRITE until they are saved. If they are lost, or the daemon dies, the WRITE fails and so does `syncfs`. A write
returns only once such a [barrier](../../src/client/fuse/writeback/sync_barriers.h) stands or the write is saved, so a helper that fails costs only time.

The other exact way is to make every `write` wait for its verdict, which allows 16 writes a second at 60 ms.

**Before Linux 6.16** the kernel writes back a copy of the page and holds nothing meanwhile, so there each write does wait. That is so costly that
`syncfs_may_miss_writes` turns it off, for those who know that nothing of theirs relies on `syncfs`. We had no such kernel, and test it by showing the daemon
an older protocol. See also [`sync` and mappings](sync-and-mappings-are-not-waited-for.md).

That has since been [cured](../syncfs-on-older-kernels.md).

**Cost.** Before Linux 6.16, which includes Debian 12's own kernel, a round trip for each write on the plain mount: at 60 ms, 2 MB/s for `cp`. Jobs do not pay it.
Otherwise, one more process for each mount. The first write to an idle mount, and one in each 100 ms after it, waits for a barrier: under a
millisecond on an idle machine, and about 5 ms on one with three times as many busy threads as cores. No round trip is added. While a barrier stands, the
kernel's background writing of mapped pages can be held up too.

**Test.** `test_syncfs_does_not_succeed_before_the_writes_are_saved` in `tests/system/mount/test_mount_saving.py`, and `tests/system/mount/test_mount_syncfs.py`.
