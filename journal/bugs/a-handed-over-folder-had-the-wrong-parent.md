# A folder that was handed to a plain program had the wrong parent

Bug: tclient10
Found by: a tester of the client

**How it showed.** After `sudo prog 3<top/folder` in a job, `openat(3, "../file")` gave `ENOENT`.

**Cause.** The folder was opened as `.ahead-inodes/NUMBER`, so for the kernel that was its parent.

**Fix.** It is opened by its path, and by number only if no path leads to it.

**Cost.** A walk up the folder's path for each folder that is handed over.

**Test.** `tests/system/files/test_handed_over_folders.py`.
