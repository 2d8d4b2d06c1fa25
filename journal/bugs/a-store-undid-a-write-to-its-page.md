# A store to a mapping undid a write to other bytes of its page

Bug: tclient5
Found by: a tester of clients under faults

**How it showed.** On one mount, one program wrote single bytes with `pwrite` while others stored to another byte of the page, and opened the file. About five of a
thousand synced bytes were zero on the servers.

**Cause.** The kernel copies a write into its page, unlocks that, and sends the request later. If an open dropped the page meanwhile and somebody read it again, the new page
lacked the write. The kernel kept it, and the next store saved it whole.

**Fix.** If a write's pages have been read since the write before it, the daemon [asks the kernel](../../src/client/fuse/pages/stale_pages.h) what they hold, and has them dropped if that
differs, or if it shows no page: one that has just been read is not shown until its reader has run, and the first form of this fix missed that under load. Meanwhile it puts the write's bytes into whatever is written back. The daemon cannot make the read wait instead, since it does not know of the write yet.

**Cost.** A write to pages that have just been read takes one more exchange with the kernel, and waits for a read of them that is under way.

**Test.** `tests/system/mount/test_mount_pages.py`.
