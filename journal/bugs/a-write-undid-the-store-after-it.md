# A write undid the store to a mapping that came after it

Bug: amount1
Found by: a tester of the fixes to the mount

**How it showed.** One program, alone on a mount, read a file, wrote a byte, stored another value to that byte through a mapping, and called `msync`. Most of
the time the servers had the write's byte. The fix for tclient5 had brought this.

**Cause.** A write to part of a page that is not cached keeps that page locked until it is answered, and the kernel does not show it. The daemon took it for one that
may lack the write, and had it dropped after the answer. Until then it put the write's bytes into whatever was written back, which by then held the later store.

**Fix.** The daemon [puts in](../../src/client/fuse/pages/stale_pages.h) only the bytes that the kernel may still lack: not those that it has shown, nor those of a page that it has read again
since the write was taken, nor those that a later write covers. That still lost one store in some hundreds after a write of several pages, while other programs had them dropped
all the time: an earlier page was stale, and the last was locked. So the drop now begins before the answer, which waits until the kernel shows no earlier page that is stale.

One window was left. A stale page whose reader has its answer but has not run yet is not shown, just like one that the write keeps locked. It was dropped only after
the answer, and until then the writer could read the old bytes there, or lose a store to them. Now the write waits until each reader of its pages has had its turn: `/proc` shows it asleep
or gone, or it has run for a millisecond. A page that is not shown after that is not stale. A reader whom `/proc` hides from the daemon cannot be waited for.
A stale last page that was shown was also dropped too late, if the write ended with it but did not fill it.

**Cost.** A bit for each byte of a write, while it is under way. A write whose earlier pages are dropped under it can take a millisecond more. One to a page that was read and
is not shown waits for that reader, if it is runnable.

**Test.** `test_a_store_outlasts_the_write_to_the_same_bytes_before_it` and `test_a_store_outlasts_a_write_of_several_pages_while_others_have_them_dropped` in
`tests/system/mount/test_mount_pages.py`. For the window, `test_a_store_outlasts_a_write_whose_page_was_read_meanwhile_by_a_reader_that_has_yet_to_run` there.
