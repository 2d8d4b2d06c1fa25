# A watcher heard of no close while the writer's job still read the file

Bug: remnt2
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A job wrote a file and closed it, while one of its processes had it open only for reading, as `tail -f` or `less` would in `ahead shell`. A
colleague's `inotifywait -e close_write` heard nothing for as long as that reader stayed. On the plain mount it heard at once. No fault is needed.

**Cause.** `ClosedFiles::note_survey` takes every inode of `OpenFiles::inos` for one that is still being written. That list was made to
keep removed files, so it also has read-only descriptors and mappings.

**Fix.** The survey also reads each descriptor's access mode, and whether a mapping's descriptor allowed writing. It lists those files first, and only they hold
back a close. A process whose memory cannot be read orders its own list likewise.

**Cost.** Not measured. The survey makes no more system calls than before.

**Test.** `test_a_close_is_heard_though_the_writers_job_still_reads_the_file`, in
`tests/system/watches/test_closes_that_watchers_miss.py`.

**Wrong guesses.** None.
