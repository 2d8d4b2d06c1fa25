# `fstat` missed the job's own changes after a plain program

Bug: uclient1
Found by: a tester of the clients

**How it showed.** After `exec 8<>db; sudo true; seq 9999 >db`, descriptor 8 had size 0 for good, so a program that grew the file by `ftruncate` cut it short.

**Cause.** The descriptor had become the kernel's, and `fstat` took the short cut that is meant for standard output: what the kernel remembers, until the job has changed the
file. But a change by name is noted only for a file that the job has inherited.

**Fix.** The short cut is not taken for a file that has been handed over.

**Cost.** A round trip for such an `fstat`.

**Test.** The first in `tests/system/jobs/test_files_of_plain_programs.py`.
