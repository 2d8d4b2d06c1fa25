# The links in `/proc` did not tell the name of what had been removed

Bug: alast2, alast3
Found by: a tester of the fixes to order, jobs and signals

**How it showed.** In a job, `readlink /proc/self/cwd` gave `ENOENT` once that folder had been removed. Linux gives its last path
and " (deleted)". And the link to a removed file that the job had made on local disk ended in `#INODE (deleted)`.

**Cause.** The first link was answered as `getcwd` is. The file was made without a name, and the kernel goes on calling it so.

**Fix.** For a local folder the runtime waits for the removal, and asks the kernel (alast2). A folder of the share is given the path by which the
process entered it, if that still leads to the nearest folder above it that is left, and the next name is free; so one that was renamed before its removal shows its earlier name. Other cases, and such a file,
remain open (alast3): nothing keeps their last names, and to note them would cost every removal.

**Cost.** That wait.

**Test.** `test_a_link_in_proc_tells_the_name_of_what_has_been_removed` in `tests/system/local_disk/test_local_files.py`.
