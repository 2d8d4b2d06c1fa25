# Watchers of local disk hear a wrong guess

Bug: k20
Found by: the review that listed the bugs

**How it showed.** An inotify watcher heard `IN_OPEN` for a file that a stale header named. In `$TMPDIR` it heard `IN_CLOSE_WRITE` too,
on which watchers start builds.

**Cause.** An open for reading, and any open in `$TMPDIR`, went to the kernel at once.

**Fix.** Partly fixed. Under a guess, the supervisor now opens an existing file for writing in `$TMPDIR` too, once the guess is confirmed.

Two things are left. A process that runs at all reads local files: its program, its libraries, `/usr/include`. Linux has no way for
an ordinary user to read a file unheard, or to ask whether anybody watches it. So the only cure is to wait at each such open, which
is `ahead run --wait`. And a new file in `$TMPDIR` is made without a name, which a watcher of that very folder hears as `#NUMBER`. Making
it in the staging folder would only move the event next door, and lose the file's name in `/proc/self/fd`.

**Cost.** A process that maps such a file for writing, or hands it to the kernel, first waits for the open.

**Test.** `test_a_watcher_hears_of_no_writer_that_came_of_a_wrong_guess` and the one before it, in
`tests/system/local_disk/test_outsiders_view.py`. What is left is expected to fail.
