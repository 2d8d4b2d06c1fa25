# A restore turned written zeros into holes

Bug: copy9
Found by: a tester of the operator's tools

**How it showed.** A file that had been made with `fallocate`, or filled with zeros, came back as a hole: `du` showed 1 KiB for 20 MiB. So it escaped
the quota, and once the quota was used up, overwriting it gave `EDQUOT`, while overwriting its original worked.

**Cause.** `Restorer::write_content` in `src/tools/backup/restorer.cc` writes only the blocks that are not all zeros, and then resizes. It does not ask
whether the original was sparse. By the code, an import does the same.

**Fix.** A file that had no holes is lengthened by writes of no bytes, as `fallocate` does. These take no place in the count by which a restore
resumes, so one that an earlier release began still carries on at the right step. Allocating the whole file first would have shifted that count. An
import still makes holes of zeros.

**Cost.** None that was measured.

**Test.** `test_a_restored_file_has_no_holes_that_its_original_lacked` in `test_corners_of_backups_and_copies.py`.
