# A restart of the writer's daemon lost the news of a close

Bug: remnt3
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A job wrote a file and kept it open. Its daemon was stopped or killed, and started again. The job went on, closed the file and ended with 0,
but no watcher ever heard `IN_CLOSE_WRITE`, so a hot folder would leave the file for good. A close on the plain mount just before an orderly stop was lost too.

**Cause.** Read, not confirmed. `ClosedFiles` learns of a job's written files only from batches that pass through this daemon. And `Engine::tell_of_closes`
drops what has gathered in the last 50 ms once the daemon is stopping.

**Fix.** None yet. Have the supervisor tell a new daemon which files it has written and not yet reported as closed. Send what has gathered before stopping.

**Test.** `test_a_jobs_close_is_heard_though_its_daemon_was_restarted_since_its_last_write`, in
`tests/system/test_closes_that_watchers_miss.py`.

**Wrong guesses.** None.
