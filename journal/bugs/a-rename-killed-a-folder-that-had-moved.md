# A rename made the kernel take a living folder for dead

Bug: m20
Found by: the review that listed the bugs

**How it showed.** A client renamed a folder onto an empty one, which a colleague moved away and filled at that moment. The
moved folder was then listed as empty on that client.

**Cause.** The rename carried no guess about its target, and the kernel marks as dead whatever it had found there.

**Fix.** A rename onto a folder, and an `rmdir`, now guess that the name still leads to the folder that the kernel was given.
If that has moved, the kernel walks again.

**Cost.** None.

**Test.** `test_a_folder_that_a_rename_did_not_replace_stays_alive`.
