# An open file never showed a colleague's change

Bug: sclient3
Found by: a tester of the clients

**How it showed.** Two machines each filled in a slot of a status file and polled the other's. One waited for ever. A change in place that kept the size and
the time, as by `cp -p`, was never seen either.

**Cause.** Only the kernel dropped an open file's pages, and it goes by size and mtime. An unsaved write shows its time at once. Its verdict then brought a version with
the colleague's earlier write too, and the same time.

**Fix.** The daemon keeps the version that the pages show, and advances it with its own writes. When the kernel asks for the attributes, as it does before each read, any
other change has the pages dropped. Before Linux 5.16 that is not safe, and the kernel's comparison is all there is.

**Cost.** The first read or `fstat` after another's change takes a few more exchanges with the kernel.

**Test.** `test_an_open_file_shows_a_colleagues_change_that_leaves_its_size_and_time` in `tests/system/mount/test_mount_reading.py`.
