# A counter in /sys rolled its reader back

Bug: lead5
Found by: the system tests, on a busy machine

**How it showed.** `ps` in a job was rolled back, though no guess was wrong, because `/sys/devices/system/node/node0/meminfo`
had changed.

**Cause.** The fix for k13 logs looks at the settings that libraries read, and repeats them. It took whole trees of `/sys` for
settings, though their lower folders hold counters.

**Fix.** Only the top folders count. A look further down waits, as it does elsewhere in `/sys`.

**Cost.** A program that reads there after a guess, as those with libnuma do, waits a round trip.

**Test.** `test_a_counter_of_the_kernels_rolls_nobody_back`, and `test_ps_and_proc_show_the_jobs_own_processes` when several run
at once.
