# A gateway takes a folder that was moved aside for removed

Bug: kernel2
Found by: a tester of the NFS gateway and of Linux 6.1

**How it showed.** A colleague runs `mv out kept; mkdir out` while `rmdir out` passes through the gateway. The new `out` is removed, rightly. But the gateway then lists `kept` as empty, though it has a file, which is open there.

**Cause.** After an `rmdir` the kernel marks as dead the folder that it last found under that name, until it forgets the inode. The ordinary mount sends a guess about that folder (`Walk::guess_about_victim`).
A gateway's `remove_name` has a new `Walk`, and so no guess. That is from reading, by which a rename onto a folder does the same.

**Fix.** The gateway keeps each thread's last look-up and gives it to the `Walk` of an `rmdir` or `rename`, which then sends the same guess. If that is wrong, the caller is told to try again.

**Cost.** One guess in those batches.

**Test.** `test_a_folder_that_a_colleague_moves_out_of_the_way_of_an_rmdir_keeps_its_names` in `tests/system/mount/test_gateway_rivals.py`.
