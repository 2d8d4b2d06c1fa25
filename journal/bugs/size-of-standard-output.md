# The size of standard output left out what the job had written

Bug: k9
Found by: the review that listed the bugs

**How it showed.** Two programs in a row each printed a heading, though they first asked whether their standard output was
empty.

**Cause.** `fstat` counted held output only for a program that had written some itself.

**Fix.** It always does, and the asker then depends on the writers. For a file of the share, it waits once the job has
written there.

**Cost.** A program that asks, as libc does before its first output, may take a checkpoint; with the log on the share it
waits up to two round trips.

**Test.** `test_the_size_of_standard_output_includes_what_the_job_has_written`.
