# listxattr of a busy file failed in an outage

Bug: rerun5
Found by: a tester of the fixes to jobs

**How it showed.** While a colleague kept setting an attribute, a job's `listxattr` gave `EIO` after the client's patience.

**Cause.** From reading the code: a busy file's attributes are read through the mount, which is tried only once.

**Fix.** None yet. Use `outlast_outage`.

**Test.** `test_a_look_at_a_busy_files_xattrs_outlasts_an_outage`.
