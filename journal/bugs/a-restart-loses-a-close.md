# A restart of the writer's daemon lost the news of a close

Bug: remnt3
Found by: a tester of the fixes to the mount and to shared hosts

**How it showed.** A job wrote a file and kept it open. Its daemon was stopped or killed, and started again. The job went on, closed the file and ended with 0,
but no watcher ever heard `IN_CLOSE_WRITE`, so a hot folder would leave the file for good. A close on the plain mount just before an orderly stop was lost too.

**Cause.** `ClosedFiles` learns of a job's written files only from batches that pass through this daemon. And `Engine::tell_of_closes`
drops what has gathered in the last 50 ms once the daemon is stopping.

**Fix.** A job that rejoins sends a survey at once. The new daemon counts it as a writer of the files that it has open for writing, up to 4,096, and asks the
servers for their versions. A close before that survey, which the old daemon had not yet passed on, is still lost.

**Cost.** One question to the servers for each such file. Its close is heard even if the job has never changed it, as on a local disk.

**Test.** `test_a_jobs_close_is_heard_though_its_daemon_was_restarted_since_its_last_write`, in
`tests/system/watches/test_closes_that_watchers_miss.py`.

**Wrong guesses.** None.
