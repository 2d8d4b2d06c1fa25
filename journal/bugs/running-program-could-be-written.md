# A job can write to a program that it is running

Bug: jobs7
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** `cp -f new tool` overwrote `tool` in place, and the process that ran it crashed. On Linux the open gives `ETXTBSY`, and `cp` makes a new file.

**Cause.** The runtime maps a job's programs by itself, so the kernel does not know that they run.

**Fix.** Still open, and not attempted. The job would have to know which file each of its processes runs, through forks and rollbacks, and an open
would have to depend on that. Outsiders could still write the file. Linkers and `install` remove their output first, and do no harm.

**Cost.** None.

**Test.** `test_a_program_that_the_job_runs_cannot_be_written` in `tests/system/test_file_details.py` is expected to fail.
