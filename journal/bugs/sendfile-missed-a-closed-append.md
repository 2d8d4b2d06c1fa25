# `sendfile` missed an append that had been closed

Bug: m11
Found by: the review that listed the bugs

**How it showed.** A file was opened and copied with `sendfile` or `copy_file_range` while another thread read it. The
copy lacked a colleague's last append.

**Cause.** Those calls go by the size that the kernel last took, and it ignores a look-up's reply if it has taken
another meanwhile.

**Fix.** An open makes sure that the kernel has the size, as one with `O_APPEND` did, if it has been given a smaller one or the
file is open for writing. We first did so at every open of a new version, which on a busy machine took 5 ms for 0.7.

**Cost.** A thread and a look-up, without the servers, in each such open.

**Test.** `test_a_copy_by_the_kernel_has_all_that_was_closed_before_the_open` in `tests/system/mount/test_mount_reading.py`.
