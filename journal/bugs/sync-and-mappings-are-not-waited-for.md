# `syncfs` does not wait for the stores to a mapping, nor `sync` for anything

Bug: mount3. **[Cannot be fixed](../cannot-fix/mount3.md).**
Found by: the author of the fix for m16

**How it showed.** With the link cut, `syncfs` returned 0 although a shared mapping had stores that `msync` had not saved.

**Cause.** The kernel starts to write back a FUSE file's pages, and waits for none. The [barrier](syncfs-saves-nothing.md) that holds it up for
`write` must stand before the call begins, but the daemon hears of neither `mmap` nor a store. A plain `sync` only wakes the flusher, and so passes even a barrier.

**Fix.** None. For `sync` none is possible, since it waits for nothing that a FUSE daemon can hold up. Making writes wait would not help a mapping.

For `syncfs` a barrier would have to stand for as long as any file is open for reading and writing, with a second dirty page whose WRITE tells the daemon that the
flusher has come. We have not built that. The helper would sleep uninterruptibly all that time, which keeps the machine from being suspended and sets off the kernel's
watch for hung tasks. The flusher waits by itself only for an inode with dirty times, which FUSE has only with `writeback_cache`, where the kernel ignores every size that the
daemon gives it.

**In the kernel's source.** `sync_inodes_sb` (`fs/fs-writeback.c`) only wakes the flusher for a file system with `SB_I_NO_DATA_INTEGRITY`, which every FUSE mount has. `fuse_sync_fs`
(`fs/fuse/inode.c`) sends nothing unless `sync_fs` is set, which only virtiofs and `fuseblk` get, and those take root and a device. `fuse_page_mkwrite` (`fs/fuse/file.c`) sends nothing for a store,
and leaves the times clean, since `fuse_iget` sets `S_NOCMTIME`.

**Also tried.** Patches for protocol 7.47 add `FUSE_HAS_SYNCFS`, by which a privileged daemon can ask to hear of both calls. On Linux 7.3, which has 7.46, a small daemon of root's set that
flag in its answer to INIT, and `syncfs` returned 0 without a request. Once a kernel has it, it is the way to fix this for such daemons.

**Cost.** None.

**Test.** `test_syncfs_waits_for_the_stores_to_a_mapping` in `tests/system/mount/test_mount_syncfs.py`, an expected failure.
