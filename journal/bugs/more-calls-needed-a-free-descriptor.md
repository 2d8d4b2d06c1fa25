# More calls needed a free descriptor

Bug: limits2, limits3, cfiles5
Found by: a review of the fix for e7, and a comparison of 32 calls with the plain mount

**How it showed.** A process at its limit on open files still saw the files below a new mount inside the share. It got
`EMFILE` from a `read` of `/proc/self/status`, and from a `stat` through another user's link in a sticky folder (limits2).

**Cause.** The runtime opens a descriptor of its own for each, and these three did not go through `open_own()`. When it
could not read the table of mounts, it went on with the old one.

**Fix.** They borrow a hidden number, as the others do.

`execve` gave `EMFILE` too, if every number was in use up to a hard limit of over 1,024 (limits3). The program now has a borrowed number until
`execve` has closed others, and is closed before its dynamic linker is opened. If none closed, the process exited with 126 (cfiles5).
Now a static program is loaded from the borrowed number, and a dynamic one exits with a message and 127, as its linker makes it on Linux.

**Cost.** None.

**Test.** `test_a_process_with_no_descriptor_left_sees_a_new_mount`,
`test_calls_need_no_more_free_descriptors_than_on_linux` and the one after it. For cfiles5, `test_a_static_program_starts_with_no_descriptor_left` and the next.
