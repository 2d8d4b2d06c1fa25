# A job can write to a program that it is running

Bug: jobs7. **Fixed only for the job's own writers.**
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** `cp -f new tool` overwrote `tool` in place, and the process that ran it crashed. On Linux the open gives `ETXTBSY`, and `cp` makes a new file.

**Cause.** The runtime maps a job's programs by itself, so the kernel does not know that they run.

**Fix.** Each process says which file it runs, and each checkpoint which it would run again. An open for writing or a `truncate` of such a file waits for
those processes' guesses, and then gives `ETXTBSY` if one was running. And `execve` gives it if the caller has the file open for writing.

**Still open.** An outsider can write the file, and a job can start one that only another process has open for writing. Only the kernel could refuse those, and it does so only for the
file that was given to `execve`, which must be the runtime. `PR_SET_MM_EXE_FILE` would do, but takes a privilege; `MAP_DENYWRITE` has been ignored since Linux 2.6; and a
lease only delays a writer, and only for the file's owner. One way is left, and has not been built: a keeper that calls `execve` on each such file under `ptrace`, and never runs.
It would cost a process for each program, and a keeper that outlived the last real user would give a false `ETXTBSY`, which fails builds that work today.

**Cost.** Writing in place to a program that the job has just run can wait a round trip. Linkers and `install` remove their output first, and do not.

**Test.** `tests/system/jobs/test_running_programs.py`, whose last test is an expected failure.
