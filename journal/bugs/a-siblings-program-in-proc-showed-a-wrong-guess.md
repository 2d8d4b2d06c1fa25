# A sibling's program in `/proc` showed a wrong guess

Bug: vjob4
Found by: a tester of the fixes to `/proc`

**How it showed.** A child started a program whose name it had read under a wrong guess. Its parent printed the child's `/proc/PID/comm`, or its `exe`, and that name came out.
`exe` used to name the runtime, which was wrong in another way (chan3).

**Cause.** A look at another process of the job comes to depend on its birth and its exit, but not on its `execve`. The kernel answers for most files there.

**Fix.** None has been tried. A wait before the look would not be exact, since the other process can guess again before the kernel answers.

**Test.** `test_a_job_does_not_print_the_name_of_a_program_that_a_wrong_guess_has_started`, an expected failure.

**Since.** [Fixed](../proc-of-other-processes.md).
