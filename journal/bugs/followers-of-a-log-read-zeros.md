# Followers of a colleague's log read zeros

Bug: m17
Found by: the review that listed the bugs

**How it showed.** With two readers of a growing log, or one and a `stat`, about one read in fifty gave NULs in place of
the new line.

**Cause.** The kernel pads the last page with zeros. When it hears of a larger size it takes that first and drops the
pages afterwards, and another reader gets in between.

**Fix.** The pages of a file that is open for reading are dropped before GETATTR reports growth. A look-up cannot wait
for that, since it may hold a folder's lock, so it reports the old size; `stat` and `read` always ask again. Before
Linux 5.16 the drop could deadlock with `lseek`, so there the bug remains.

**Cost.** A thread and an `open` each time that growth is seen.

**Test.** `test_followers_of_a_colleagues_log_read_no_zeros` in `tests/system/mount/test_mount_reading.py`. Also
`test_a_follower_reads_no_zeros_while_another_program_looks_at_the_log`.
