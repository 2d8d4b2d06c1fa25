# Six small differences from the kernel

Bug: r24
Found by: the review that listed the bugs

**How it showed.** With no fault: `SA_NOCLDWAIT` outlasted `execve`, `SA_NOCLDSTOP` was ignored, `F_SEAL_WRITE` gave `EBUSY`
after `munmap`, a stopped group got no `SIGHUP` when it was orphaned, `sendmmsg` passed placeholders, and `SIGWINCH` came twice.

**Cause.** Each was a detail that the runtime's imitation of the kernel had left out.

**Fix.** `execve` resets the first flag, and a `SIGCHLD` for a stop is dropped under the second. A refused seal is tried again
once the checkpoints are gone. The job's table finds orphaned groups. `sendmmsg` is a series of `sendmsg`. Resizing a terminal
that has a session is left to the kernel.

**Cost.** Such a resize waits for the guesses before it.

**Test.** `test_with_no_fault_these_act_as_on_local_disk` in `tests/system/rollback/test_kernel_state.py`.
