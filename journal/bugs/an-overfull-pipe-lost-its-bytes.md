# An overfull pipe lost its bytes

Bug: procs2
Found by: a tester of processes

**How it showed.** After its reader's rollback a pipe went to a plain program, which got none of its 8 MB. The pipeline ended with 0.

**Cause.** A rollback could make any number of bytes unread again, since [a writer did not depend on its
reader](a-writer-outran-a-reader-that-went-back.md). `scratch()` gives an empty span above 4 MiB, and nobody checked.

**Fix.** The writer goes back too, so no channel is ever overfull. An assertion checks the span. The other users of `scratch()` for a pipe
are bounded by its capacity.

**Cost.** None of its own.

**Test.** `test_a_pipe_keeps_its_bytes_when_it_turns_real_after_its_reader_has_gone_back`.
