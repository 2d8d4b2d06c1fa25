# A pipe held eight times its size

Bug: moves3
Found by: a tester of commands that move files

**How it showed.** `tar --remove-files -cf - src | gzip >/dev/full` removed all 60 files of 8 KB, where a run that waited left 28.

**Cause.** A reader that hung back for a busy writer stretched the pipe to 512 KiB, while `F_GETPIPE_SZ` said 64.

**Fix.** The stretch is gone. Each write asserts that it fits.

**Cost.** `cat * | wc` of 2,000 files and 30 MB took 935 checkpoints and 0.66 s, against 74 and 0.39 s (one run, together with the
dependency on room).

**Test.** `test_a_pipe_holds_no_more_than_it_says`.
