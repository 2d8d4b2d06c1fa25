# `/proc/self/limits` showed the runtime's limits

Bug: chan3 (one case), vjob2
Found by: a review of the known deviations in docs/system-calls.md

**How it showed.** After `ulimit -n 100` it showed a hard limit of 1,024 open files, and it always showed a core limit of one byte.

**Cause.** The kernel has the limits that the runtime needs. `getrlimit` gave the program's, but this file was the kernel's.

**Fix.** A process's own file is rewritten as it is read, like its `stat` and `status`. Only a process itself knows what it has set, so another's is as it was.
So are the lines for data and address space, where a limit that has been set includes the runtime's allowance.

The rewritten text lies in a memfd, to which the limit on file size applies, so at first `ulimit -f 0` killed its reader (vjob2). Under a limit of less than 16 KiB
the kernel's file is now read, as before. `stat` and `status` cannot do without the copy, and are still cut short or give `SIGXFSZ`.

**Cost.** None.

**Test.** The cases `low_limit_on_files` and `own_limits_in_proc` in `tests/system/processes/test_process_deviations.py`.
