# A path or structure that goes during its call gives SIGSEGV (open)

Bug: lead2
Found by: the author of the fixes for k1 and k5

**How it showed.** One thread calls `stat` while another protects the page of its `struct stat`. Linux gives `EFAULT`; in a job
the process gets `SIGSEGV`, and the rest of the job goes on.

**Cause.** Paths, structures, folder entries and what is read from the job's own terminals are tried first, and then used in
place.

**Fix.** Not fixed. Each use would have to go through `try_using()`, as the bytes of reads and writes do since k5, and every
path would have to be copied.

**Cost.** None.

**Test.** `test_a_buffer_that_goes_during_any_transfer_gives_efault[stat]` in `tests/system/test_outsiders_signals.py`, which is
expected to fail.
