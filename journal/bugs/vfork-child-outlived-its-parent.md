# A vfork child that outlived its parent ended the job

Bug: r27
Found by: the review that listed the bugs

**How it showed.** Killing a parent whose `posix_spawn` child had yet to call `execve` ended the job with an internal error.

**Cause.** Until `execve`, such a child guesses in its parent's name. The dead parent's record was freed all the same.

**Fix.** The child counts as a borrower of that record, which is kept until it has none. The child finds it by a pointer of its
own, since an orphan may be adopted meanwhile.

**Cost.** None.

**Test.** `test_a_vfork_child_outlives_its_parent` in `tests/system/processes/test_process_deaths.py`.
