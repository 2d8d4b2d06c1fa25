# `rmdir` gave `ESTALE` if a folder above was closed just after its look-up

Bug: bmount10
Found by: a tester of the fix for bmount7

**How it showed.** While a colleague closed and reopened a folder, about one `rmdir` in 300 below it failed on the mount with `ESTALE`.

**Cause.** The look-up had been confirmed, and its reply then took the latest attributes from the cache. The cache had lost them in between, and the servers refused them, as out of reach.
That was on the kernel's last walk.

**Fix.** The reply then has the attributes that the look-up found. Regular files are left as they were, since the kernel must not hear an old size.

The same report suspected that `link` of a file that a colleague keeps replacing now gives `ENOENT` more often. In two runs each, 7 and 9% succeeded, against 8 and 12% before.

**Cost.** None.

**Test.** The case *rmdir* of `test_a_change_below_a_folder_that_is_being_closed_gives_eacces_or_works` in `tests/system/mount/test_mount_folders.py`. It is a race: at twice the length it failed
in 10 of 24 runs without the fix, and in none of 12 with it.
