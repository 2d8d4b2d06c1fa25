# An overfull socket ended the job

Bug: procs3
Found by: a tester of processes

**How it showed.** A process sent 8 MB to a sibling and closed. The sibling was rolled back, and the job ended with 125.

**Cause.** A rollback could make any number of bytes unread again, since [a writer did not depend on its
reader](a-writer-outran-a-reader-that-went-back.md). The kernel's socket could not take it all as the channel turned real.

**Fix.** The writer goes back too, so no channel is ever overfull.

**Cost.** None of its own.

**Test.** `test_a_job_outlasts_the_rollback_of_the_reader_of_a_channel_that_is_turning_real`.
