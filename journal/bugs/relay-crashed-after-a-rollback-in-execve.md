# A process that was rolled back in execve could not be reached by its pid

Bug: check3a

Found by: the promise check

**How it showed.** `kill` of a process's first pid gave `ESRCH` while it lived on, and the kernel's log had a crash of the
runtime.

**Cause.** A rolled-back process stays as a relay for that pid. On the way it asked its `Program` about its working folder,
which it does not have in the middle of `execve`.

**Fix.** It asks the kernel whether it has one.

**Cost.** None.

**Test.** `test_outsiders_reach_a_process_that_was_rolled_back_as_it_started_a_program`.
