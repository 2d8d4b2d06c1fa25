# A process seemed to have half of the runtime's name

Bug: comm1
Found by: a run of the suite with stalls on purpose

**How it showed.** `/proc/PID/comm` read `ah` for `sh`, once.

**Cause.** A resumed checkpoint renames itself from `ahead-parked`, and a new program from the runtime's name. Readers waited while they saw exactly those names. Recent kernels
copy a name without a lock, so a reader can get a mixture. That is from reading: the race has not been forced.

**Fix.** The reader no longer goes by the text. A process says when it has its name, and the reader checks that before and after it asks the kernel.
After a second, as for one that was stopped there, it is given the name of the process's last program, where it used to get the runtime's.

**Cost.** The job's lock is taken twice more for a read of `stat`, `status` or `comm`.

**Test.** `test_a_process_never_seems_to_have_the_name_of_the_runtime_or_of_a_checkpoint`, which failed only rarely without the fix.
