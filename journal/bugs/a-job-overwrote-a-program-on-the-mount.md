# A job overwrote a program that ran on the mount

Bug: uclient11
Found by: a tester of the clients

**How it showed.** A job's `cp -f new sim` wrote over a `sim` that was running on the same machine's mount, or under `gdb`, and that died of `SIGBUS`. On the mount `cp` gets `ETXTBSY`, and makes a new file.

**Cause.** A job knew only of the programs that its own processes ran, and its changes do not pass through the kernel.

**Fix.** The mount takes the advisory lock of a file that could be mapped for writing for a running program too. A job that finds it on an executable file that it is about
to open for writing waits, and asks the kernel. A program that starts after that, though the job has the file open for writing, is not refused (jobs7).

**Cost.** A system call for each program that starts on the mount, and for each such open.

**Test.** `test_a_job_cannot_write_to_a_program_that_runs_on_the_mount` in `tests/system/jobs/test_files_of_plain_programs.py`.
