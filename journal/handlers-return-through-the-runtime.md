# A handler's return is trapped

Closes signals8 and chan3.

**The problem.** The kernel's signal mask for a thread of a job is not the program's. Signals 63 and 64 are never really blocked, and nor are faults while a core file is allowed.
`rt_sigreturn` was not trapped, so it restored a mask behind the runtime's back. Three mechanisms worked around that, and each left a wrong answer:

| Mechanism | Wrong answer |
|---|---|
| Handlers of 63 and 64 returned to a stub of ours | libgcc knows a signal frame by the bytes of libc's restorer, so a backtrace ended there (signals8). Other handlers' masks did not block those two |
| Any other handler ran with its faults really blocked, and a thread that had once been in one stayed so | Such a fault killed the process before the core limit was raised (chan3) |
| `SS_AUTODISARM` had a second stub | The same broken backtrace, which nobody had listed |

**The change.** `rt_sigreturn` is a trapped call like `rt_sigprocmask`. The handler returns to the program's own restorer, its frame has the mask that the program believes in, and the runtime
restores that and the alternate stack. Both stubs are gone, and so is the guess from the stack pointer whether a thread might be in a handler.

[The last attempt](what-a-new-process-lacks.md) had rejected this because every `rt_sigreturn` then passes the filter. That is a dozen instructions. The real cost is one more trap for each
signal that a program handles, and a trap takes about 2 µs. Trapping only a copy of libc's restorer would spare other handlers that, but would keep two ways to return, so it was not built.

Looking for the rest of the kind found two more faults without a core file: one whose signal was blocked before `execve`, and one blocked before the limit was raised, also by another thread. Both are fixed.

Tests: the former expected failures and the last two in `tests/system/processes/test_process_deviations.py`.
