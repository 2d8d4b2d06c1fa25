# Two clients both won one rename, where the daemon could not see its callers

Bug: k22
Found by: the review that listed the bugs

**How it showed.** Two workers claimed a task by renaming it to one new name, and both succeeded. The daemon was not allowed
to read `/proc/PID/syscall`.

**Cause.** The kernel looked up the source before the other client's rename and the target after it, found one inode under
both names, and reported success without asking.

**Fix.** If such a thread finds an inode under a new name straight after finding it under one that no longer leads to it, a
file is given as a stand-in node, so that the kernel does send the rename. An `open` of that stand-in, and the look-up of
anything but a file or symlink, gives `ESTALE`, on which the kernel walks again.

**Cost.** A round trip or two, when such a caller looks up two names of one inode in a row.

**Test.** `test_of_two_clients_that_claim_a_file_by_renaming_it_one_wins_though_the_daemon_cannot_inspect_them`,
`test_a_caller_that_cannot_be_inspected_follows_moves_and_wins_no_race_twice`.
