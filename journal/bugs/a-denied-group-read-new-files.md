# A group that the filer denied could read new files

Bug: rights4
Found by: a tester of rights

**How it showed.** After an import, the denied group read every file that was made in the folder.

**Cause.** The default list had the mask `--x`. A file of mode 0666 then gets an empty mask, under which Linux ignores the named entries, so the
denied counted as others.

**Fix.** A default list's mask has `r`, and whatever others have. The entries still limit the rights. A program that itself asks for a mode such as
0604 empties any mask, as on every POSIX file system.

**Cost.** None.

**Test.** `test_a_group_that_a_filer_denies_cannot_read_new_files`.
