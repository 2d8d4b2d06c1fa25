# `sendfile` missed an append that had been closed

Bug: m11

**How it showed.** A file was opened and copied with `sendfile` or `copy_file_range` while another thread read it. The
copy lacked a colleague's last append.

**Cause.** Those calls go by the size that the kernel last took, and it ignores a look-up's reply if it has taken
another meanwhile.

**Fix.** Every open of a version that is new to the kernel makes sure that it has the size, as one with `O_APPEND` did.

**Cost.** A thread and a look-up, without the servers, in each such open.

**Test.** `test_a_copy_by_the_kernel_has_all_that_was_closed_before_the_open` in `tests/system/test_mount_reading.py`.
