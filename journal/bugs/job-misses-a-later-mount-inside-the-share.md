# A job missed a mount that was made inside the share while it ran

Bug: admin5
Found by: a developer who was fixing or testing that area

**How it showed.** The job went on reading and writing the folder that the mount hid.

**Cause.** `ahead run` read the table of mounts only when it started (f5).

**Fix.** The job notices changes to the table as for [k19](write-through-a-read-only-remount.md). A walk that comes to a
covered name goes on from the mount's path, as on local disk, and `..` at its top leads back into the share.

**Cost.** Each path into such a mount is walked by the kernel through the plain mount. While there has been one, walks are
not remembered.

**Test.** `test_a_job_sees_a_file_system_that_is_mounted_inside_the_share_while_it_runs` in `tests/system/files/test_job_paths.py`,
and `test_a_job_crosses_into_what_has_been_mounted_inside_the_share_and_back` in `test_bind_mounts.py`.
