# A rename missed a file that had been replaced twice

Bug: sclient2
Found by: a tester of the clients

**How it showed.** On the mount, `rename("inbox/x", "done/x")` and `link` gave `ENOENT`, though a colleague had only replaced `inbox/x`, twice and atomically.

**Cause.** Told of another inode than it knew, the kernel asked for the source again. The daemon took the second look-up of `x` for that of the target. When the first
guess proved wrong it called the name absent, as it does to a target so that the call goes on and can be sent round again.

**Fix.** A look-up that repeats the one before it, in the same folder, may be either. It is confirmed, and a wrong guess sends the kernel round again from there.

**Cost.** A round trip more for such a call, if its source has changed.

**Test.** `test_a_file_that_has_been_replaced_twice_can_be_given_the_same_name_in_another_folder` in `tests/system/mount/test_mount_publishing.py`.
