# A process that was killed in fork left a child that never was

Bug: r26
Found by: the review that listed the bugs

**How it showed.** After `kill -9` of a process that was forking, as `subprocess.run` does at its timeout, pipes never ended and
the job never did.

**Cause.** A child is entered in the job's tables, with its parent's descriptors, before the kernel makes it. Only the parent
took it out again if there was none.

**Fix.** The parent's end finishes its births: a child whose pid the kernel has written is named, and any other is treated as a
failed fork.

**Cost.** None.

**Test.** `test_a_process_that_is_killed_in_fork_leaves_no_child_that_never_was` in `tests/system/processes/test_process_deaths.py`.
