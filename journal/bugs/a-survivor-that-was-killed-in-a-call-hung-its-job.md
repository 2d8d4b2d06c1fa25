# A survivor that was killed in a call hung its job

Found by: a reading of the code, and then shown by stopping the supervisor and having `strace` kill the process

**How it showed.** The first process to outlive the command was killed while it had the job's lock. `ahead run` never returned.

**Cause.** The daemon holds up such a process's death until the supervisor lets it go. The supervisor had yet to start the thread that does so, and was waiting for the lock, which it took only from a process that was dead.

**Fix.** It also takes the lock from one whose threads are all exiting.

**Cost.** None.

**Test.** `test_a_job_ends_though_its_first_survivor_is_killed_with_the_jobs_lock`.
