# A guest set an attribute of a folder above a volume, and got `EPERM`

Bug: vserv4
Found by: a tester of the fix for score6

**How it showed.** `setxattr` on such a folder, by a user who may write to it but does not own it, set the attribute and then failed.

**Cause.** The mount asks whether the change has reached every volume below by testing an empty change of attributes, which only the owner may make.

**Fix.** After a change of extended attributes it tests a touch, which needs only the right to write. Nothing is touched.

**Cost.** None.

**Test.** `test_a_guest_may_set_an_attribute_of_a_folder_above_a_volume` in `tests/system/files/test_xattrs.py`.
