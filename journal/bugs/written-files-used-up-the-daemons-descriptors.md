# Files that were open for writing used up the daemon's descriptors

Bug: stress5
Found by: a tester of large sizes

**How it showed.** With 1,200 such files and a limit of 1,024, reads gave `ENOSPC`, locks `ENOLCK`, and `ahead run` hung.

**Cause.** Each written handle kept `/proc/PID/syscall` open, and so did each thread that had walked a path.

**Fix.** That file is opened for each look. The spool, which has a descriptor for each unsaved batch, takes at most a quarter of the limit. Further writes wait
for their verdicts, as they do when its disk is full.

**Cost.** An `open` and a `close` in `/proc` for each request on the plain mount.

**Test.** `test_files_that_are_open_for_writing_do_not_use_up_the_daemons_descriptors`.
