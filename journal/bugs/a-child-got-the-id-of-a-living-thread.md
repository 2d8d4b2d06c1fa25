# A child got the id of a living thread

Bug: stress8
Found by: a tester of large jobs

**How it showed.** Once pids had wrapped round, a forked child got an id that a rolled-back thread still went by.

**Cause.** A child's pid was checked only against the job's processes.

**Fix.** The job lists the ids that resumed threads keep. A forked child whose pid is in use is killed before it runs the program, and the call is
made again. Giving it a number above `pid_max`, as was done for a clash with a process, is [a bug of its
own](a-forking-program-crashed-as-pids-wrapped-round.md). A `vfork` child still gets such a number, since its parent is asleep.

**Cost.** A fork searches that list, which is empty until a threaded process has gone back.

**Test.** `test_a_new_process_does_not_get_the_id_of_a_living_thread`.
