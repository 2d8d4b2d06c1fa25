# Odd batches filled a shared daemon's memory

Bug: guards8, guards9
Found by: a tester of bad input and excess

**How it showed.** Fifty refused batches after one unfinished write took 0.85 GiB. A batch of 200 KB under the id of a saved one took 1.3 GiB.

**Cause.** A job's table of long writes was cleared only as a whole, when none was open. And the servers pass a repeated batch without looking at its
steps, after which the daemon built every block that those named, all in memory.

**Fix.** Each file leaves the table by itself, a user may have 65,536 unfinished writes, and each mutation is charged for what is noted of it until
its verdict. The daemon builds no more blocks than a server would have, and stores them 32 MiB at a time.

**Cost.** A user's jobs pause at about 250,000 unanswered mutations.

**Test.** The last two of `test_odd_jobs_on_a_shared_host.py`.

**Elsewhere.** `MappedFiles` forgot abandoned writes only when a mapping was closed. The offsets of a repeated batch were never checked either.
`ClosedFiles`, which came later, kept the files of refused batches too, and the same test found that at 2.3 GiB. It now drops those at the verdict.
