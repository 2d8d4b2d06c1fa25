# statx of a new local file needed a free descriptor

Bug: alocal1
Found by: a tester of the fix for local5

**How it showed.** A process that had every descriptor in use got `EMFILE` from `statx` of a file or folder that it had just made.

**Cause.** The fix for local5 opens such a file to ask for its time of birth, and took one of the program's numbers for that.

**Fix.** It borrows one of the runtime's, as other calls do.

**Cost.** None.

**Test.** `test_a_process_at_its_hard_limit_on_open_files_gets_only_the_kernels_errors` in `tests/system/jobs/test_job_limits.py`.
