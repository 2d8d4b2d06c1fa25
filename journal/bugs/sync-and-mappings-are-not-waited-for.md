# `syncfs` does not wait for the stores to a mapping, nor `sync` for anything

Bug: mount3. **Not fixed.**
Found by: the author of the fix for m16

**How it showed.** With the link cut, `syncfs` returned 0 although a shared mapping had stores that `msync` had not saved.

**Cause.** The kernel starts to write back a FUSE file's pages, and waits for none. The [barrier](syncfs-saves-nothing.md) that holds it up for
`write` must stand before the call begins, but the daemon hears of neither `mmap` nor a store. A plain `sync` only wakes the flusher, and so passes even a barrier.

**Fix.** None. For `sync` none is possible, since it waits for nothing that a FUSE daemon can hold up. Making writes wait would not help a mapping.

For `syncfs` a barrier would have to stand for as long as any file is open for reading and writing, with a second dirty page whose WRITE tells the daemon that the
flusher has come. We have not built that. The helper would sleep uninterruptibly all that time, which keeps the machine from being suspended and sets off the kernel's
watch for hung tasks. The flusher waits by itself only for an inode with dirty times, which FUSE has only with `writeback_cache`, where the kernel ignores every size that the
daemon gives it.

**Cost.** None.

**Test.** `test_syncfs_waits_for_the_stores_to_a_mapping` in `tests/system/test_mount_syncfs.py`, an expected failure.
