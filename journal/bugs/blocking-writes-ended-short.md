# A blocking write ended short with no handler

Bug: r23
Found by: the review that listed the bugs

**How it showed.** A blocking write of 5 MiB returned early if its socket turned real meanwhile, or if a process of the job sent
a signal that the writer ignored.

**Cause.** Only the present piece of 1 MiB was finished when a channel turned real, and the runtime's own signal interrupts the
kernel's write like any other.

**Fix.** Whatever in the runtime cuts a transfer short says so, and one place then makes the rest, unless a handler is due. That
covers `write`, `writev`, `send`, `sendmsg`, and `recv` with `MSG_WAITALL`.

**Cost.** None.

**Test.** `test_a_blocking_write_does_not_end_short_without_a_handler` in `tests/system/processes/test_interrupted_calls.py`.
