# `syncfs` does not wait for the stores to a mapping, nor `sync` for anything

Bug: mount3. **Not fixed.**

**How it showed.** With the link cut, `syncfs` returned 0 although a shared mapping had stores that `msync` had not saved.

**Cause.** The kernel starts to write back a FUSE file's pages, and waits for none. The [barrier](syncfs-saves-nothing.md) that holds it up for
`write` must stand before the call begins, but the daemon hears of neither `mmap` nor a store. A plain `sync` only wakes the flusher, and so passes even a barrier.

**Fix.** None. A barrier could stand for as long as any file is open for reading and writing, but the daemon cannot tell that `syncfs` is waiting
at it, so it would have to save every mapping and raise a new one many times a second, for ever. Making writes wait would not help a mapping.

**Cost.** None.

**Test.** `test_syncfs_waits_for_the_stores_to_a_mapping` in `tests/system/test_mount_syncfs.py`, an expected failure.
