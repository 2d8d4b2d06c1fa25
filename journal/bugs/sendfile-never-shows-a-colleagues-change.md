# A reader that only uses `sendfile` does not see a colleague's change (open)

Bug: bmount6
Found by: a tester of the fix for sclient3

**How it showed.** A file stayed open on the mount, and was read with `sendfile` alone. It kept its old bytes, where `pread` showed the new.

**Cause.** The kernel asks for the attributes before a `read`, and the daemon then has old pages dropped. `fuse_splice_read` goes straight to the page cache, so the daemon hears nothing.

**Fix.** None. The daemon would have to drop the pages of every open file that a colleague changes, unasked. That would also save a mapping's unsynced pages over the colleague's
change, and change the code under a running program, which is worse than what close-to-open consistency allows anyway. An `fstat` before the `sendfile` shows the change.

**Also tried.** Every read-only open was answered with `FOPEN_DIRECT_IO`. On Linux 7.3 the test failed as before: `sendfile` still gave the old bytes 4 s later.

**Cost.** None.

**Test.** `test_a_reader_that_stays_open_and_only_uses_sendfile_sees_a_colleagues_change` in `tests/system/mount/test_mount_reading.py`, an expected failure.
