# `sync` and `syncfs` do not wait for the stores to a mapping

Bug: mount3

**What is wrong.** On the plain mount, `sync` and `syncfs` return while stores to a shared mapping are unsaved. The daemon saves them within about a second, or for a file of over 32 MiB when the kernel sends them.

**The way round.** `msync`, `fsync`, `close`, or `sync FILE`. Each waits for the stores and reports their loss.

**Proof.** A store that follows the first touch of its page sends the daemon nothing (`fuse_page_mkwrite`), and neither does `mmap`. So the daemon cannot make the store wait, as it does a `write` on older kernels. It can only make the
later call wait or fail.

- `sync` has no result, and waits for nothing that a FUSE daemon holds: `sync_inodes_sb` only wakes the flusher for such a mount, and `fuse_sync_fs` sends a request only for virtiofs and `fuseblk`.
  A small daemon on Linux 7.3 got [no request from either call](../bugs/sync-and-mappings-are-not-waited-for.md).
- Before Linux 6.16 the kernel sends a copy of each page and counts it as written at once, so `syncfs` waits for nothing either.
- From 6.16 on, `syncfs` can be held up by [a barrier](../../src/client/fuse/writeback/sync_barriers.h), which must stand before the call begins. The daemon hears of no store, so one would have to stand for as long as any file may be mapped.
  A barrier is a process in uninterruptible sleep, and Linux does not suspend a machine that has one. A laptop could then not sleep while a database is open. So this one case is possible, but only at that price. We have not built it.

The one answer left is to refuse writable shared mappings, which SQLite's WAL mode, LMDB and linkers need.

A kernel that passes `syncfs` on to an ordinary FUSE daemon would end this.

**Test.** `test_syncfs_waits_for_the_stores_to_a_mapping` in `tests/system/mount/test_mount_syncfs.py`.
