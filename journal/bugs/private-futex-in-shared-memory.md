# An ordinary mutex in shared memory aborted libc

Bug: r17
Found by: the review that listed the bugs

**How it showed.** Two threads used an ordinary mutex and condition that lay in shared memory, and libc aborted with "The futex
facility returned an unexpected error code".

**Cause.** The filter let a private futex through wherever it was, and the kernel gave `EFAULT` while another process had the
region.

**Fix.** Futexes are trapped by their address alone, and a private one in a region uses the region's own queue, as a shared one
does.

**Cost.** A trap for each private futex call in a mapping that the runtime tracks.

**Test.** `test_a_private_futex_works_in_shared_memory` in `tests/system/rollback/test_kernel_state.py`.
