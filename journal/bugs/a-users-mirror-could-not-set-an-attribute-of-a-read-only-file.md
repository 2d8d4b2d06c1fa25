# A user's mirror could not set an attribute of a read-only file

Bug: wall5
Found by: a tester of the fixes to the operator's tools

**How it showed.** An ordinary user's file of mode 444 had been mirrored, and then got an extended attribute in the source. Her next import or export
failed with `Permission denied`.

**Cause.** Read in the code: `Pass::match_attributes` calls `set_xattrs` on the finished copy, which takes the right to write.

**Fix.** None yet. Give the owner that right for the moment, as `make_writable` does for a folder.

**Test.** `test_a_user_mirrors_a_new_extended_attribute_of_her_read_only_file` in `test_changes_between_copies.py`.
