# The daemon aborted when it could not start a thread

Bug: e13
Found by: the review that listed the bugs

**How it showed.** A `flock` on the mount at the user's limit of processes ended the daemon, with the mount and every
job.

**Cause.** Each call of the daemon on its own mount starts a thread, and nothing caught the failure. Nor for a shared
host's new user, or the helpers that hash.

**Fix.** Such calls fall back on a spare thread. A new user gets EAGAIN and can try again, and hashing makes do with the
helpers that there are.

**Cost.** One idle thread for each user.

**Test.** `test_the_daemon_does_not_abort_when_it_cannot_start_a_thread` in `tests/system/jobs/test_job_limits.py`.
