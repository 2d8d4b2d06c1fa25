# epoll refused the table of mounts

Bug: procs16
Found by: a tester of processes

**How it showed.** `epoll_ctl` gave `EPERM` for `/proc/self/mountinfo` and for files of sysfs.

**Cause.** The runtime refused every regular file, as the kernel does only for those that cannot be polled.

**Fix.** A file of proc, sysfs, a cgroup, debugfs or tracefs is handed over, and the kernel answers. `poll` of such a file was not looked at, and the test shows only that it is accepted.

**Cost.** The hand-over waits for the server.

**Test.** `test_epoll_takes_the_table_of_mounts`.
