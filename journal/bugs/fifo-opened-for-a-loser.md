# A FIFO was opened for a process that was then rolled back

Bug: k6
Found by: the review that listed the bugs

**How it showed.** A job opened its FIFO only if it won a lock file, and it lost. An outside reader got the end of the file
all the same, and a writer's message was taken and never read.

**Cause.** The supervisor opened the real FIFO for the whole batch before it tried the batch's effects.

**Fix.** It follows the FIFOs only up to the next effect that may fail.

**Cost.** None.

**Test.** `test_a_fifo_is_not_opened_for_a_process_that_lost_the_lock`.
