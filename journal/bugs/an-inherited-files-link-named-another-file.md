# An inherited file's link in `/proc` named another file

Bug: closing4
Found by: direct tests beside a record under faults

**How it showed.** Under `ahead run ... <input`, `mv input done; echo next >input; rm "$(realpath /dev/stdin)"` removed the new file, with no fault at all. After a restart of the daemon, a link that was opened with `O_PATH | O_NOFOLLOW` also lacked the mount point.
A file that was renamed and then linked could be given either name.

**Cause.** The kernel has the inherited descriptor, and hears nothing of the job's renames. An earlier fix checked its path only after a restart.

**Fix.** The kernel's path is always looked up in the job's own view. If it no longer leads to the file, the name is searched for as for a file that the job has opened (`runtime/vfs/inherited_names.cc`). That search takes any name only if the file has no other in that folder.
An opened link is read by its path.

**Cost.** A look-up for each such `readlink`, and a listing after a rename. A file that has moved to another folder is given by its number.

**Test.** `tests/system/files/test_names_of_open_files.py`.
