# `..` leads to the old parent of a folder that was moved out of reach (open)

Bug: vmount7
Found by: a tester of the fix for bmount7

**How it showed.** A colleague moved the working folder into one that is closed to its user. `rm ../file` on the mount then removed the old parent's file. It did so before that fix too.

**Cause.** The kernel answers `..` itself, and the daemon checks that by a guess about the working folder. It makes none about a folder that is out of reach, and the servers do not say
whether that has been closed from above, when the parent is right, or moved, when it is not.

**Fix.** None, and none has been tried: it was found too late. The daemon could ask the kernel's parent whether it still has the folder under the kernel's name, and give `ESTALE` if not.

**Cost.** None.

**Test.** `test_dot_dot_does_not_lead_to_the_old_parent_of_a_folder_that_was_moved_out_of_reach` in `tests/system/test_mount_folders.py`, an expected failure.
