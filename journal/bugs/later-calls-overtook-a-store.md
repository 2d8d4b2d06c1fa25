# On the mount, later calls overtook a store to a mapping

Bug: sclient9. **Fixed, but for the dots.**
Found by: a tester of the clients

**How it showed.** A time that was set after a store was lost, and `SEEK_DATA` gave `ENXIO` for a file that had been stored to. Also, `closed/.` and `closed/..`
were found without the right to search `closed`.

**Cause.** The kernel sent the page later. As for the dots, it resolves them itself, and `fuse_permission` asks the daemon nothing about a search unless the mount has `default_permissions`.

**Fix.** Those two calls first have the pages written, if the file is open for reading and writing, and for a time if its caller has it mapped. Before Linux 5.16 that is not safe, and is not done.

The dots stay. They reach only what the caller can reach without them. The daemon hears of no look-up there, and `default_permissions` has [faults of its own](a-searchable-folder-can-be-watched.md).

One attempt refused the look-up of `closed` itself when the caller's path ended in `closed/.` or `closed/..`. That hid `closed/.`, but `.` in a closed working folder was still found,
and it can do nothing for a caller that cannot be inspected. It was not kept: it is partial, and a kernel may drop a refused name for everybody, which breaks `getcwd` there (not seen on 7.3).

A store to a mapping that `mprotect` had since made read-only still overtook a later time, as a tester found. Any shared mapping now counts, writable or not.

**Cost.** Such a call drops the file's pages.

**Test.** `test_a_store_comes_before_a_later_call` and the test after it in `tests/system/mount/test_mount_pages.py`, and `test_dots_cannot_be_looked_up_in_a_closed_folder` in `test_mount_folders.py`, an expected failure.
