# A restore turned written zeros into holes

Bug: copy9
Found by: a tester of the operator's tools

**How it showed.** A file that had been made with `fallocate`, or filled with zeros, came back as a hole: `du` showed 1 KiB for 20 MiB. So it escaped
the quota, and once the quota was used up, overwriting it gave `EDQUOT`, while overwriting its original worked.

**Cause.** `Restorer::write_content` in `src/tools/admin/restorer.cc` writes only the blocks that are not all zeros, and then resizes. It does not ask
whether the original was sparse. By the code, an import does the same.

**Fix.** None yet. Allocate the file in full unless the original's inode says that it is sparse.

**Test.** `test_a_restored_file_has_no_holes_that_its_original_lacked` in `test_corners_of_backups_and_copies.py`.
