# A disk that was mounted inside the share passed for its root

Bug: tools10
Found by: a tester of the operator's tools

**How it showed.** With a tmpfs on the share's `scratch`, `ahead import filer SHARE/scratch --overwrite` replaced files in the share's root, and said
"Verified".

**Cause.** The tools found the mount by the path's prefix, and then used the path's inode number. The root of a tmpfs is inode 1, as is the share's.

**Fix.** `find_on_share` also compares the device, and is now the only way from a path to an inode of the share. Import, export and `warm` each had
their own. An import checks the nearest folder that exists, before it makes its destination.

**Cost.** None measured.

**Test.** `test_a_disk_that_is_mounted_inside_the_share_is_not_taken_for_its_root`.
