# epoll spoilt a file of /proc

Bug: rerun6
Found by: a tester of the fixes to jobs

**How it showed.** A job offered `/proc/self/stat` to `epoll`, which refused it. After a rollback, reading it gave `ESRCH` or another pid.

**Cause.** From reading the code: `sys_epoll_ctl` hands every file of `/proc` to the kernel, so the runtime no longer looks after it.

**Fix.** The file is first offered to a scratch `epoll` set. If that gives `EPERM`, so does the call, and the runtime keeps the file.

**Cost.** Three more system calls for each such `epoll_ctl`.

**What remains.** A file that `epoll` accepts, such as `/proc/self/mountinfo`, is handed over as before (`test_epoll_takes_the_table_of_mounts`).

**Test.** `test_a_file_of_proc_that_epoll_has_refused_can_be_read_after_a_rollback`.
