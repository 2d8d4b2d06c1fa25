# Two threads had one id

Bug: r19
Found by: the review that listed the bugs

**How it showed.** After a rollback and a wrap of the pids, a new thread passed for the owner of another's recursive mutex.

**Cause.** A thread keeps its id through a rollback while the kernel frees it, and a new thread took the kernel's id as it came.

**Fix.** Once the job has had a rollback, a new thread starts frozen. If its id is in use it gets one above all real ones, as a
process does, before it runs.

**Cost.** One more futex call for each new thread, in a job that has had a rollback.

**Test.** `test_no_two_threads_have_one_id_after_pids_wrap` in `tests/system/processes/test_process_groups.py`.
