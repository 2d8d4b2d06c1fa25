# listxattr of a busy file failed in an outage

Bug: rerun5
Found by: a tester of the fixes to jobs

**How it showed.** While a colleague kept setting an attribute, a job's `listxattr` gave `EIO` after the client's patience.

**Cause.** A busy file's attributes are read through the mount, which was tried only once.

**Fix.** The call waits for the daemon and the servers, and is made again. `statfs` asked the mount only once too, and now does the same.

**Cost.** None.

**Test.** `test_a_look_at_a_busy_files_xattrs_outlasts_an_outage`.
