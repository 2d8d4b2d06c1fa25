# A job's stores undid another program's saved write

Bug: vfs12
Found by: a tester of a job's file calls

**How it showed.** A program on the same machine overwrote the middle of a file that a job had mapped. The job stored to both ends, and the middle was old again.

**Cause.** Only an open for reading and writing broke the job's lease of the pages. After any other writer they were stale for up to a second, and all the bytes between two stores were sent.

**Fix.** [Leased mappings are gone](a-store-that-msync-had-saved-was-lost.md). That entry has the cost.

**Test.** `test_a_jobs_stores_do_not_undo_a_saved_write_of_its_own_machine`.
