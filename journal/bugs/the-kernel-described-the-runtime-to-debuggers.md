# gdb could not read a job's program, and an old program's heap lay too high

Bug: user2, user5
Found by: a tester of an engineer's daily work

**How it showed.** `gdb program core` and `gdb program PID` showed only `?? ()`. A `-no-pie` program that keeps a pointer in an `int` got `SIGSEGV`, only in a job.

**Cause.** The kernel starts `ahead-runtime`, which maps the program. The runtime corrected the auxiliary vector on the stack, but the kernel keeps a copy for core files and
`/proc/PID/auxv`, and it had put the break after the runtime's own data. The addresses of code, data and stack in `/proc/PID/stat` were the runtime's too.

**Fix.** One `prctl(PR_SET_MM, PR_SET_MM_MAP)` tells the kernel all of these. It needs no privilege, and checkpoints inherit the result. The heap keeps the random gap that the kernel chose,
so `setarch -R` still works. The kernel cannot load the program itself: the filter outlasts `execve`, and the handler of `SIGSYS` does not.

That cured core files, and we expected it to cure `gdb -p`. It did not: gdb prefers `/proc/PID/exe` to the program that it is given, and changing that takes `CAP_CHECKPOINT_RESTORE`.
And a thread that sleeps is in the runtime, on another stack, so gdb needs the runtime's tables anyway. So the runtime now lists the program for it as a library (`kernel/debugger_list.h`),
and the ways into the runtime have unwinding tables. `gdb -p PID` needs no program's name.

**What remains.** Only gdb 13 was tried; an older one does not follow the list to the program's libraries. A backtrace begins with the runtime's frames.
A kernel without `CONFIG_CHECKPOINT_RESTORE` refuses the call, and has both bugs still.

**Cost.** Two system calls for each program. Not timed.

**Test.** `test_gdb_can_read_the_core_file_of_a_jobs_program`, `test_gdb_can_show_where_a_jobs_running_program_is`,
`test_proc_describes_the_program_and_not_the_runtime` and `test_the_heap_of_a_program_at_a_fixed_address_follows_its_data`.
