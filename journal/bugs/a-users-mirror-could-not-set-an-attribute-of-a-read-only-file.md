# A user's mirror could not set an attribute of a read-only file

Bug: wall5
Found by: a tester of the fixes to the operator's tools

**How it showed.** An ordinary user's file of mode 444 had been mirrored, and then got an extended attribute in the source. Her next import or export
failed with `Permission denied`.

**Cause.** Read in the code: `Pass::match_attributes` calls `set_xattrs` on the finished copy, which takes the right to write.

**Fix.** `CopyRights::set_xattrs` gives the owner that right first, for a folder too. The source's mode follows, or after a failure the old one.

**Cost.** One more change for such a file. A run that is killed just then leaves the copy writable by its owner until the next.

**Test.** `test_a_user_mirrors_a_new_extended_attribute_of_her_read_only_file` in `test_changes_between_copies.py`.
