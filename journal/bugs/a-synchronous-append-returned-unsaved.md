# A synchronous append returned before it was saved

Bug: m1
Found by: the review that listed the bugs

**How it showed.** A write to a file opened with `O_WRONLY|O_APPEND|O_SYNC` (or `O_DSYNC`) returned while the only
server was paused, and was gone after a crash.

**Cause.** Such a file passes by the page cache. The kernel then sends no FSYNC, but puts the flag in the write request,
and we ignored it.

**Fix.** The handler waits for the verdict when the request has `O_DSYNC`, which `O_SYNC`, `RWF_SYNC` and `RWF_DSYNC`
all set.

**Cost.** A round trip for each request of such a write, as its caller asked.

**Test.** `test_a_synchronous_append_is_saved_when_it_returns` in `tests/system/mount/test_mount_saving.py`.
