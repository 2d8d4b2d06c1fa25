# A file was removed while its copy waited for a full pipe

Bug: e3
Found by: the review that listed the bugs

**How it showed.** A job wrote a file to a pipe that nobody read yet, removed it, and was killed. Half of the file was lost.

**Cause.** The room in a pipe was counted in bytes, but a pipe counts pages, which may be half empty. What did not fit became
a backlog in the supervisor, and counted as made.

**Fix.** A pipe is trusted with half of its size less a page. A backlog can still come of an outsider's write or a stopped
terminal, so each process now knows which streams it has heard of output to. Whatever follows from a backlog changes no file,
held or directly, until that has left; others go on.

**Cost.** A default pipe takes 28 KiB of held output without a checkpoint, where it took 64. A change that was journaled
before its backlog arose delays the job's later batches too.

**Test.** `test_a_file_is_not_removed_while_its_copy_waits_in_the_supervisors_memory` and
`test_a_file_stays_while_its_copy_finds_that_an_outsider_has_filled_the_pipe`, in
`tests/system/rollback/test_originals_and_copies.py`.
