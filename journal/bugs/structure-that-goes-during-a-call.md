# A path or structure that goes during its call gives SIGSEGV (open)

Bug: lead2
Found by: the author of the fixes for k1 and k5

**How it showed.** One thread calls `stat` while another protects the page of its `struct stat`. Linux gives `EFAULT`; in a job
the process gets `SIGSEGV`, and the rest of the job goes on.

**Cause.** Paths, structures, folder entries and what is read from the job's own terminals are tried first, and then used in
place.

**Fix.** In part. In a program with threads, a path is now copied before its walk (`steady_text`), and every result that goes through `give()` is copied as the bytes of a read are.
That covers `stat`, `open`, `readlink`, `getcwd` and their like. Trapping every `munmap` and `mprotect` of a program with threads would not cover a call that sleeps.

Later, such a program's calls were given copies of their structures in one place (`syscalls/copied_arguments.h`): `poll`, `select`, `epoll`, lists of parts, message headers, offsets, locks and timeouts.
Only changed bytes are written back, since programs do edit a `pollfd` from another thread. Folder entries, events and what is read from a terminal or a `signalfd` go through `give()`.

**Still open.** What that table cannot size, or what is used at once: the arrays of `sendmmsg`, `io_submit` and `execve`, control messages, addresses, options of sockets, arguments of `ioctl`, extended attributes, `sigaction` and other small structures,
listings of `/proc`, the old `getdents`, and the parts of a transfer that the runtime has cut short. Each needs its own row or copy. A general way would have to unwind the runtime from any fault, which holds locks.

**Cost.** Not timed. Memory off the stack takes two more changes of the signal mask if the call has blocked signals already, and an array of over 8 KiB a mapping. A program with one thread pays only a copy of its folder entries.

**Test.** `test_a_buffer_that_goes_during_any_transfer_gives_efault` and `test_memory_that_goes_while_a_call_sleeps_gives_efault`, whose case `sendmmsg` is
expected to fail.
