# An interrupted synchronous append was made twice

Bug: mountb2
Found by: a tester of the first fixes

**How it showed.** A logger that handles SIGHUP appended with `O_RDWR|O_SYNC`, or `RWF_DSYNC`, in an outage. It got EINTR, wrote
again, and had the record twice.

**Cause.** The kernel makes such a write as a WRITE and an FSYNC. The fix for [m4](a-write-that-gave-eintr-was-made.md) covered only the first.

**Fix.** On a descriptor that has written synchronously, only a signal that kills ends an FSYNC.

**Cost.** A handled signal does not end that wait.

**Test.** `test_a_synchronous_append_that_is_interrupted_is_made_once` in `tests/system/mount/test_mount_outages.py`.
