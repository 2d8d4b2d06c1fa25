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

**Two deadlocks, found later.** Beyond the cap on copies, Alice's WRITE waits for the drop of Bob's pages.

- The daemon's own look-ups had one name for all users, and the kernel lets one such run at a time. One that waited for Alice's pages to be written thus held up that drop. `test_stores_are_kept_apart_in_more_pages_than_the_daemon_keeps_copies_of`
  hung in 2 runs of 40 at a load of 300, and a variant on slower links in at least 7 of 50. With a name for each user the variant passed 48 of 48.
- The kernel sends at most 256 page writes at once. If Alice's scattered pages took all those places, Bob's could not be written, and so not dropped. Now at most 192 writes wait so. The others go on copying, beyond the cap, until the drop ends.
