# One message from any user ended a shared host's daemon

Bug: s14
Found by: the review that listed the bugs

**How it showed.** A look-up of a name of nearly 32 MiB aborted root's daemon, and so did two batches with the same id.

**Cause.** The daemon took a job's messages on trust, and passed them to code that asserts what a proper job would send.

**Fix.** `src/client/daemon/job_messages.cc` checks every message first: its size, its names, its steps, and that it leaves
out what the daemon adds. A batch's id must rise. A job that breaks a rule is refused.

**Cost.** One more pass over each batch's steps.

**Test.** `test_one_users_job_cannot_stop_the_daemon_of_a_host`, and `test_random_messages_leave_the_daemon_serving`, which
takes `AHEAD_SEEDS`.
