# A kill ends the job while an outsider's bytes are being moved

Bug: lead1
Found by: the author of the fixes for k1 and k5

**How it showed.** An outsider writes to one of the job's pipes through `/proc`, which turns it real. If the process that does
that is killed in between two of its system calls, the job ends with a message.

**Cause.** The outsider's bytes are in the kernel's pipe already, and the job's must come before them. So they are read out and
written again, and for that moment only the victim has them. Going on would lose them silently, so the log of stores is spoiled.

**Fix.** The process hands the supervisor a descriptor for the pipe, and the supervisor moves the bytes, as it does for a FIFO.

**Cost.** One more batch is awaited, and the supervisor keeps a descriptor while that pipe lasts.

**Test.** `test_a_process_that_is_killed_as_it_gives_the_kernel_a_pipe_that_an_outsider_has_written_to` in
`tests/system/processes/test_killed_with_the_lock.py`.
