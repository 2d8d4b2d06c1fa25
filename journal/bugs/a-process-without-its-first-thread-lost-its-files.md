# A process without its first thread lost its removed files

Bug: procs18
Found by: a tester of processes

**How it showed.** After `pthread_exit` in main, or [a worker's wrong guess](a-worker-took-the-main-threads-place.md), the servers collected
an open scratch file, and its program got `ESTALE`.

**Cause.** `process_vm_readv` gives `ESRCH` for a first thread that has ended, and the supervisor then kept its old list of open files.

**Fix.** It reads through `living_thread_of()` the process.

**Elsewhere.** The meter of large checkpoints, and the folder that a terminal is shown, were blind in the same way.

**Cost.** A read of /proc for each process in a survey.

**Test.** `test_a_removed_file_lasts_while_a_process_without_its_first_thread_has_it_open`.
