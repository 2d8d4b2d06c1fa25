# Forks filled the job's heap

Bug: e16
Found by: the review that listed the bugs

**How it showed.** A process with 15,000 open files forked 1,100 children, and the job ended with an internal error.

**Cause.** Each child gets a record for each description that it inherits, in a heap of fixed size.

**Fix.** When that heap is half full, `fork` waits for the journal to empty, and then gives `EAGAIN`, as Linux does when
its own tables are full. The other half is for what cannot fail.

**Cost.** A job's processes can hold about seven million open files together.

**Test.** `test_a_job_with_many_processes_and_open_files_does_not_fail_an_assertion`.
