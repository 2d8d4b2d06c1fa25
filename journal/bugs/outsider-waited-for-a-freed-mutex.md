# An outsider waited for a priority-inheriting mutex that was free

Bug: k17
Found by: the review that listed the bugs

**How it showed.** A process that had been rolled back took a shared priority-inheriting mutex, an outsider waited for it, and the
process freed it. The outsider waited on.

**Cause.** libc writes the thread's first id into the mutex, without a system call. The kernel queued the outsider behind the
relay, which has that id, and lets only that one hand the mutex on.

**Fix.** Partly fixed. The process has its relay map the file and unlock the mutex. That leaves a later thread, whose first id is
nobody's: the kernel gives the outsider `ESRCH` at once, upon which libc sleeps for ever, and nothing of ours runs in between.
Only root can give a thread its old id, and a new id in libc's own record would disown the mutexes that it holds. A mutex in a
removed file, which the relay cannot open, is left too.

**Cost.** Such an unlock waits for the process's guesses, and then for the relay.

**Test.** `test_an_outsider_gets_a_priority_inheriting_mutex_that_a_job_has_freed` in `tests/system/processes/test_outsiders_signals.py`.
Its case with a thread is expected to fail.
