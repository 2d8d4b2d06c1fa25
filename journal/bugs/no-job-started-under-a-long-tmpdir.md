# No job started under a long $TMPDIR

Bug: stress9
Found by: a tester of large jobs

**How it showed.** With a path of over about 245 bytes, every job ended at once with 125.

**Cause.** The daemon held the guarded folder's whole path to the limit for one name.

**Fix.** It takes the limit for a path.

**Test.** `test_a_job_starts_under_a_long_tmpdir`.
