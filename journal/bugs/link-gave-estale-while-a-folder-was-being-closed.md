# `link` gave `ESTALE` while a folder above was being closed

Bug: bmount7. **Fixed, but for a path that starts below that folder.**
Found by: a tester of the fix for score4

**How it showed.** While a colleague closed and reopened a folder, `link` below it failed on the mount with `ESTALE`. So did any change through `..` from a working folder below it.

**Cause.** [That fix](estale-while-a-folder-was-being-closed.md) goes back along the path, and left out `link`. A path that starts below the closed folder does not lead back to it.

**Fix.** `link` is included, with its source. The rest stays: the servers say no more than that the folder is out of reach, which is also what a working folder gets once it has been closed from above for good.

**Cost.** None.

**Test.** `test_a_change_below_a_folder_that_is_being_closed_gives_eacces_or_works` in `tests/system/test_mount_folders.py`, whose case *from below* is an expected failure.
