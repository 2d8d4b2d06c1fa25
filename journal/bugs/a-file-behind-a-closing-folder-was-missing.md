# A file was said to be missing while a folder above it was being closed

Bug: p1
Found by: the review that listed the bugs

**How it showed.** A call that raced with a `chmod` of a folder on its path got `ENOENT` for a file that always existed, on
the mount and in a job.

**Cause.** The servers answer for what is out of reach exactly as for what is gone, and the mount took both for absent: in a
look-up by name, and in one by number, which a job uses.

**Fix.** Both give `ESTALE` unless the folder is known to have been removed. The kernel then walks the path again, and meets
the closed folder or the missing name.

**Cost.** A program that stands in a folder which was removed and has been collected may get `ESTALE`, as on NFS.

**Test.** `test_a_file_whose_folder_is_being_closed_is_never_said_to_be_missing`.
