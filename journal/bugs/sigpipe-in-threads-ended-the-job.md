# SIGPIPE in a program with threads ended the whole job

Bug: r1
Found by: the review that listed the bugs

**How it showed.** `threaded | head`, or an alarm, ended the job with status 125 within about twenty tries.

**Cause.** Only `SIGHUP`, `SIGINT` and `SIGTERM` were caught from the second thread on. Any other fatal signal let the kernel
kill a thread that held the job's lock.

**Fix.** Every signal that ends a process and can be caught is, and is raised again once no thread is inside the runtime. What
cannot be caught, `SIGKILL` and a fault whose signal is blocked, is k1.

**Cost.** About fifty more system calls when a program starts its second thread.

**Test.** `test_a_program_with_threads_that_dies_of_a_signal_does_not_end_the_job` in `tests/system/processes/test_process_deaths.py`.
