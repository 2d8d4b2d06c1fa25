# A page was refused for its own machine's write

Bug: pages1
Found by: a tester of the mount's pages

**How it showed.** A program locked a record, changed it by `pwrite` and then through its mapping, while a colleague changed another page. `fsync` gave `EIO`, and the page was set aside. The release before saved it.

**Cause.** [A page's hash](../seen-pages.md) was forgotten whenever a write of this mount's to a part of it was saved, even if the page had been filled with that write while it was unsaved.

**Fix.** A page notes the last write that it was filled with, and keeps its hash through those. It is compared only once they are saved: it never shares their batch, and a look ends at the first batch that has such a write.

**Before Linux 6.6** an `O_RDWR` descriptor's write goes into the kernel's page, which is not filled again, so its hash was lost. Two machines that mixed writes and stores, each on a page of its own, got 109 errors in 357 rounds
with the daemon made to see such a kernel, and none in 436 without. Nothing that `fsync` had called saved was lost in either. The daemon now reads the page's saved bytes at such a write, and keeps them if they have that hash. As each write is saved, it changes that copy and hashes it again.

**Cost.** A page of a part-locked file may take one batch more.

**Test.** `test_a_page_that_was_read_with_unsaved_writes_is_refused_only_for_a_colleagues_bytes` and the next in `tests/system/mmap/test_pages_over_unseen_bytes.py`.
