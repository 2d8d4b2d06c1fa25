# Import and export followed a folder that was swapped for a symlink

Bug: s20
Found by: the review that listed the bugs

**How it showed.** During an import by root, a user replaced her folder with a symlink to one of root's, and got root's key on the
share as her own file. An export could be made to overwrite root's files, and to give them away.

**Cause.** A folder was listed once, and each file was later reached by its whole path.

**Fix.** Each call walks from folder to folder without following a symlink, and acts through a descriptor whose device and inode
are those that were listed. What is read must also still have the listed owner and mode. A new file is known by the descriptor
that made it.

**Cost.** A few more system calls for each file. Both commands need `/proc`.

**Test.** `tests/system/security/test_hostile_names.py`: `test_an_import_by_root_gives_a_user_no_file_of_roots` and the one after it.
