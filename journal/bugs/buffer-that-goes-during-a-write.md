# A buffer that went during a write ended the job

Bug: k5
Found by: the review that listed the bugs

**How it showed.** A program wrote from memory that another thread protected meanwhile, or from a mapping of a file that an
outsider truncated. Linux gives `EFAULT`. The whole job ended. Reads into such memory, and pipes, did the same.

**Cause.** The buffer was tried first and copied later, under the job's lock, with faults blocked.

**Fix.** A write copies its bytes to the thread's own memory before it takes the lock, and a read gives its bytes before it
consumes any. Both copy with faults unblocked, and a fault in the program's buffer ends the copy: `try_using()` in
`run/runtime/kernel/pointers.h`. A `readv` from a pipe whose buffer goes just then has consumed its bytes when it gives
`EFAULT`, where Linux would keep them.

**Cost.** One more copy and two more changes of the signal mask for each held write, unless its bytes are on the stack.

**Test.** `test_a_buffer_that_goes_during_a_write_gives_efault` and `test_a_buffer_that_goes_during_any_transfer_gives_efault`
in `tests/system/processes/test_outsiders_signals.py`.
