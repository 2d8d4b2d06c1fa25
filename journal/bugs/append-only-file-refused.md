# A job could not append to an append-only local file

Bug: f14
Found by: the review that listed the bugs

**How it showed.** `echo >>log` failed with `EPERM` after `chattr +a log`.

**Cause.** The kernel was never given `O_APPEND`.

**Fix.** An open that gives `EPERM` is made again with the flag. One that was guessed is rolled back first.

**Cost.** None.

**Test.** `test_a_job_can_append_to_a_local_file_that_allows_nothing_else`.
