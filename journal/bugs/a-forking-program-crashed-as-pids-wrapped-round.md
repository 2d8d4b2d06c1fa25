# A forking program crashed as pids wrapped round

Bug: wrap1
Found by: the project's CI

**How it showed.** Twice, each time on an overloaded machine, a program with 100 threads that forks without end died of `SIGSEGV` in a job. No guess
had been made wrong.

**Cause.** From reading, and not forced: the job still had the record of an ended process when the kernel gave its pid out again. The new child
then got that pid plus 4,194,304, and the program indexes a table of `pid_max` entries by it. A stray signal to a reused pid was suspected first.

**Fix.** Such a child is [made again](a-child-got-the-id-of-a-living-thread.md), so `fork` gives no pid above `pid_max`.

**Cost.** None.

**Test.** The control of `test_a_new_process_does_not_get_the_id_of_a_living_thread`.
