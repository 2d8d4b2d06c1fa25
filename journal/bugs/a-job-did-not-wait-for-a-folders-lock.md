# A job did not wait for a folder's lock

Bug: daily4
Found by: a tester of the clients in daily use

**How it showed.** Three machines added to a counter under `flock FOLDER`, two of them as `flock FOLDER ahead run -- COMMAND`. Of 20 updates, 4 to 7 were lost, with no fault and no error.

**Cause.** The kernel grants a folder's `flock` unasked, and `FolderLocks::confirm_for()` makes the holder's next request on the mount wait for the servers' grant. A job's reads and changes go to the daemon's socket instead, so nothing makes them wait.

**Fix.** None yet: it is open.

**Test.** `test_no_update_is_lost_by_a_job_that_starts_under_the_lock`.
