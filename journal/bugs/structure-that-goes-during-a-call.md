# A path or structure that goes during its call gives SIGSEGV (open)

Bug: lead2
Found by: the author of the fixes for k1 and k5

**How it showed.** One thread calls `stat` while another protects the page of its `struct stat`. Linux gives `EFAULT`; in a job
the process gets `SIGSEGV`, and the rest of the job goes on.

**Cause.** Paths, structures, folder entries and what is read from the job's own terminals are tried first, and then used in
place.

**Fix.** In part. In a program with threads, a path is now copied before its walk (`steady_text`), and every result that goes through `give()` is copied as the bytes of a read are.
That covers `stat`, `open`, `readlink`, `getcwd` and their like. About sixty places still try a structure and then use it in place, as `poll` does. Trapping every `munmap` and `mprotect`
of a program with threads would not cover a call that sleeps, so each has to be rewritten to work on a copy.

**Cost.** Not timed. Memory off the stack takes two more changes of the signal mask if the call has blocked signals already. A program with one thread pays nothing.

**Test.** `test_a_buffer_that_goes_during_any_transfer_gives_efault` in `tests/system/test_outsiders_signals.py`, whose case `poll` is
expected to fail.
