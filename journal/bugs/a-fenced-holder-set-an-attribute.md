# A fenced holder set an extended attribute

Bug: m12
Found by: the review that listed the bugs

**How it showed.** A holder that had lost its lock was refused `chmod`, but its `setxattr` was saved.

**Cause.** That batch was sent without guards.

**Fix.** It has them now. So has a request for a further lock, the only other batch that had none.

**Cost.** None.

**Test.** `test_a_fenced_holder_changes_no_extended_attribute` in `tests/system/mount/test_mount_killed_callers.py`.
