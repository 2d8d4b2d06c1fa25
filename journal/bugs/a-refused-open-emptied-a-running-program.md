# An open that gave ETXTBSY had emptied the running program

Bug: libs4
Found by: a tester who read the kernel's source

**How it showed.** `open(O_RDONLY | O_TRUNC)` of a running program gave `ETXTBSY`, and the program was empty on the share.

**Cause.** For a reader, the kernel makes that check only after our answer to the open, which had truncated.

**Fix.** The mount refuses such an open itself while `execve` has the file open, for any user of the mount.

**Cost.** The kernel tells of a program's end without waiting, so such an open can be refused for a moment afterwards.

**Test.** `test_an_open_that_gives_etxtbsy_truncates_nothing`.
