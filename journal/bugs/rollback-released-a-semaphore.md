# A rollback released a semaphore, and lost other state of the kernel's

Bug: r10
Found by: the review that listed the bugs

**How it showed.** A rollback released a System V semaphore taken with `SEM_UNDO`, so an outsider got in. It also lost
`F_SETOWN`, `mq_notify` and `mlock`, and `SCM_CREDENTIALS` with the process's own pid gave `EPERM`.

**Cause.** Those belong to the real process, which a rollback replaces with a clone.

**Fix.** A process that asks for one of them waits for its guesses, and is not cloned again. The pids in credentials, sent and
received, and in `capset` are translated.

**Cost.** Such a process waits a round trip at each guess from then on, as one with System V memory does. Its children do not.

**Test.** `test_a_rollback_does_not_release_a_semaphore_that_the_process_holds` in `tests/system/rollback/test_kernel_state.py`;
`test_what_the_kernel_keeps_for_a_process_outlasts_a_rollback` in `tests/system/rollback/test_kernel_state.py`.
