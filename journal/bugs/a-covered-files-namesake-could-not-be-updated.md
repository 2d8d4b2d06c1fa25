# A covered file's namesake could not be updated

Bug: cover3
Found by: a tester of the fixes to the mount

**How it showed.** On a shared host, a sandbox ran `mount --bind b/db a/db`. An open of the source, `b/db`, for reading and writing then gave
`ETXTBSY`, to another user too. So did that of a file whose own sandbox had ended, while a file of the same last name was covered.

**Cause.** By the code: `is_mount_target` and `anybody_has_mount_point_called`, as `covered_files.cc` uses them, compare last names only.

**At first.** None yet. Compare the mount point's whole path within the share with the file's.

**Fix.** [One inode for all users](../one-inode-for-all.md), so nothing needs to know what is covered.

**Test.** `test_a_file_with_nothing_mounted_on_it_can_be_updated`.
