# One file was verified as the copy of two

Bug: tops4
Found by: a tester of the operator's tools

**How it showed.** Two names were linked at the first import, and separate files at the second. It said "Verified", though they were still
one inode in the copy.

**Cause.** Links were checked in one direction only.

**Fix.** A copy with several names stands for one source only. For any other it counts as a file that differs.

**Cost.** None.

**Test.** `test_an_import_does_not_verify_one_file_as_the_copy_of_two` in `test_import_and_export.py`.
