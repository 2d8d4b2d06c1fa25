# Watchers never heard some kinds of change

Bug: mnt11
Found by: a tester of the mount

**How it showed.** A folder's or a symlink's new time, a FIFO's new mode, and the new name of an open file gave no event.

**Cause.** A folder counted as changed only if its rights had. The echo removed a `user.` attribute, which the kernel refuses for symlinks and FIFOs.
The echo of a name waited while its file was open under any name, and gave up after five seconds.

**Fix.** A folder has new attributes if its version has risen by more than that of its names. The echo removes a `system.` attribute, which the kernel
leaves to the file system. A name waits only while the file is open by that very name, and is never given up.

**Elsewhere.** The kernel also refuses `user.` attributes on another's sticky folder. An executable file got no `IN_CLOSE_WRITE`, since opening it for
writing gives `ETXTBSY` to whoever starts it: its folder's watchers now hear the close of a phantom under its name.

**Cost.** The mount remembers the names by which open files were looked up.

**Test.** `test_a_watch_hears_each_change_in_the_table_of_watchers`, and `test_the_close_of_an_executable_file_is_heard`.
