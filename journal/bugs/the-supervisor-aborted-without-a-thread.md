# The supervisor aborted when it could not start a thread

Bug: e5
Found by: the review that listed the bugs

**How it showed.** At the user's limit on processes, a job's first write or lock in `$TMPDIR` aborted its supervisor.

**Cause.** It started threads as it first needed them, and nothing caught the failure.

**Fix.** Without a thread, a reserve is grown and a slow stream is written by the thread that asks. One thread for
`fcntl` locks starts with the job, and holds those of several files if no other can be had. A job that cannot start its
first threads ends with a message.

**Cost.** One more thread for each job. At the limit, a second process that locks the same local file at the same time
can get `ENOLCK`.

**Test.** `test_the_supervisor_does_not_abort_at_the_users_limit_on_processes`.
