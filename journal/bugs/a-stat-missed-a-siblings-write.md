# A `stat` missed a sibling's write

Bug: stat-of-held-write
Found by: a litmus test, written after reading the change. It was in no release

**How it showed.** One process wrote a public local file and then found a pipe empty. Another wrote to that pipe, and then got the file's old size from `stat`. No order of those four calls gives that.
A socket, an eventfd, a signal, shared memory, a memfd or a file in `$TMPDIR` did as well as the pipe.

**Cause.** A committed process [took the kernel's answer at once](../waits-for-local-times.md), and counted its siblings' held changes as later. But it can use the job's own channels and stay committed, and a sibling's look at those is never repeated.

The simulator had a hint of it. Its search gave up on about one seed in 3,000, such as 8102958, where an `fstat` missed an append that had already returned. That run is legal, since the caller had done nothing meanwhile that the writer could miss. So we had blamed the search.
Seeds 6601823 and 91001250 were not traced. All three pass with the fix, which also changes their schedules.

**Fix.** The call waits once for all that is held as it begins, as it used to. Only what is held after that counts as later.

**Cost.** Parallel compilers that share a public cache again wait for each other's names, as they `stat` its directories.

**Test.** `test_a_stat_shows_the_write_of_a_process_that_then_missed_the_callers_flag`. It replaces one that demanded the wrong behaviour.
