# Stores to a file that a job had mapped through the mount were lost in silence

Bug: outputb1
Found by: a tester of the first fixes

**How it showed.** A program mapped a file that was too large for a lease, and stored to it. The servers refused the pages.
`close` succeeded, and so did an `fsync` after `munmap` or after the exit of the child that had stored. `ahead run` exited
with 0. On the plain mount each of those calls fails.

**Cause.** The mount tells of the loss through the description that was mapped. The runtime opens that just for the `mmap`,
and nothing ever asked it. Nor did `close` write the pages back, as the kernel's does.

**Fix.** The runtime calls `msync` before such a mapping is unmapped or replaced, before its process exits or runs another
program, and before an `fsync` or `close` of its file. The job remembers a failure. `fsync` and `close` give it for every
descriptor of that file that was open at the time, and the job ends with 125 in place of 0, as with `--wait`. A process that
a signal kills cannot ask, but its status is not 0 either.

**Cost.** Closing a writable descriptor of a file that is still mapped through the mount takes a round trip if there are
unsaved stores. The kernel waited for them at the other calls already.

**Test.** `test_stores_to_a_file_that_is_mapped_through_the_mount_are_saved_or_fail` in `tests/system/files/test_lost_writes.py`.
