# `link` gave `ESTALE` while a folder above was being closed

Bug: bmount7
Found by: a tester of the fix for score4

**How it showed.** While a colleague closed and reopened a folder, `link` below it failed on the mount with `ESTALE`. So did any change through `..` from a working folder below it.

**Cause.** [That fix](estale-while-a-folder-was-being-closed.md) goes back along the path, and left out `link`. And `..` is a guess about the working folder, which fails while that is out of reach. If it failed in both of the kernel's walks, the caller got the `ESTALE`.

**Fix.** `link` is included, with its source. The second walk asks where `..` leads, as it does for each name, and guesses only if the kernel is wrong about that. A first attempt, which only sent
the change again, missed the look-ups. A path that never climbs to the closed folder still gets `ESTALE`, [as is promised](../../docs/operate/security.md#permissions).

**Cost.** In a second walk through `..`, a round trip more for each name.

**Test.** `test_a_change_below_a_folder_that_is_being_closed_gives_eacces_or_works` in `tests/system/mount/test_mount_folders.py`.
