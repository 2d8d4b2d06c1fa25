# A write undid the store to a mapping that came after it

Bug: amount1
Found by: a tester of the fixes to the mount

**How it showed.** One program, alone on a mount, read a file, wrote a byte, stored another value to that byte through a mapping, and called `msync`. Most of
the time the servers had the write's byte. The fix for tclient5 had brought this.

**Cause.** A write to part of a page that is not cached keeps that page locked until it is answered, and the kernel does not show it. The daemon took it for one that
may lack the write, and had it dropped after the answer. Until then it put the write's bytes into whatever was written back, which by then held the later store.

**Fix.** The daemon [puts in](../../src/client/fuse/stale_pages.h) only the bytes that the kernel may still lack: not those that it has shown, nor those of a page that it has read again
since the write was taken, nor those that a later write covers.

**Cost.** A bit for each byte of a write, while it is under way.

**Test.** `test_a_store_outlasts_the_write_to_the_same_bytes_before_it` in `tests/system/test_mount_pages.py`.
