# Two users of a host overwrote each other's stores to one page

Bug: hostb4
Found by: a tester of the fixes for shared hosts

**How it showed.** Alice and Bob mapped one file of the share, and each stored to a byte of their own in the same page. Only one store was kept.
A store also undid the other user's `write` or truncation in that page.

**Cause.** Since s16 each user has pages of their own, and the kernel saves a page whole.

**Fix.** While another user has the file open for writing, only the bytes that differ from what the kernel was given are saved
(`src/client/fuse/user_pages.h`). A page is copied for that just before somebody else changes it. A store of the value that the page
had already would pass for none, so `msync`, `fsync` and `close` also have the other writers' pages dropped, if they have become stale.

**Cost.** Only on a shared host. The first open of a file for reading and writing drops its cached pages. With two writers, copies take up to
32 MiB for each user, beyond which that user's pages are saved and dropped. A drop takes a round trip for each page that is dirty, and the
other writer waits for it.

**Test.** `test_users_who_store_to_one_page_without_a_lock_keep_each_others_bytes` and the four after it, in `test_shared_host_kernel.py`.
