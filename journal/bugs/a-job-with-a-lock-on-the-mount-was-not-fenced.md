# A job whose lock was on the mount was not fenced

Bug: tclient4
Found by: a tester of clients under faults

**How it showed.** A job opened a file, ran a plain program such as `sudo`, and then locked the file. It lost the lock in a cut, overwrote what the next holder had
saved, and ended with 0.

**Cause.** Once a plain program has had a descriptor, its locks are the mount's. A job's batches were guarded only by the files that `ahead run` itself and its ancestors
had open.

**Fix.** The daemon notes the ancestors of whoever takes a lock on the mount, and guards their jobs with it.

**Cost.** While jobs run, each lock on the mount reads its taker's ancestry.

**Test.** `test_a_job_is_fenced_when_it_loses_a_lock_on_a_file_that_a_plain_program_had` in `tests/system/locks/test_fenced_jobs.py`.
