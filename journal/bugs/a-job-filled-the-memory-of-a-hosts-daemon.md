# A job could fill the memory of a shared host's daemon

Bug: s15
Found by: the review that listed the bugs

**How it showed.** 5 KB of questions whose answers were never read made the daemon take a gigabyte. Half-sent messages on
many sockets, and batches or look-ups during an outage, did the same.

**Cause.** The daemon read whatever came, and kept whatever it had yet to send.

**Fix.** Each message is charged to its user from its first four bytes until its answer has been read, and the daemon stops
reading at a limit (`src/client/daemon/job_server.h`). `ahead import` now reads answers while it cannot send, or the two
would wait for each other.

**Cost.** One user's jobs have 64 MiB on their way to the servers, and wait beyond that. A user may run 16 of `ahead warm` at
once.

**Test.** `test_one_users_job_cannot_fill_the_memory_of_a_hosts_daemon`, `test_many_sockets_of_one_user_share_one_budget`.
