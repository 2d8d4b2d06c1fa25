# /proc found a file's name by listing its folder

Bug: user10, user11
Found by: a tester of an engineer's daily work

**How it showed.** A tool in a folder of mode 0711 did not find its libraries by `$ORIGIN`. A program with two hard links was told that it was the other. And any new file beside a program
that had asked for its name rolled it back.

**Cause.** A job kept only an open file's inode and folder, and took the first name in that folder's listing that led there.

**Fix.** It also keeps a hash of the name, and the text for a program or where the folder cannot be listed (`vfs/file_names.h`). The job's renames within a folder are followed. A program whose name has gone reads
"NAME (deleted)". Keeping every text would have cost each `open` a lock, or a copy at each `dup`, `vfork` and `execve`.

**What remains.** A file that has left its folder still reads `.ahead-inodes/NUMBER`. So does one that somebody else has renamed, if it has other names or its folder cannot be listed.
The folders above are still found by listings.

**Cost.** A hash of the last name at each `open` on the share. The job's lock at the first `execve` of a program there, and at an `open` in a folder that cannot be listed. Not timed.

**Test.** The first four in `tests/system/jobs/test_loading_programs.py`.
