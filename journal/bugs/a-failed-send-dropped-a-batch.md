# A failed send to the daemon dropped a batch

Bug: e14
Found by: the review that listed the bugs

**How it showed.** After one `ENOBUFS` on the daemon's socket, a job waited for its verdict for ever, in silence.

**Cause.** Every error was taken to mean that the daemon had gone, which reading would then tell.

**Fix.** A shortage of memory is waited out, there and on the sockets from a job's processes to its supervisor. Any
other error shuts the socket down, so that reading does tell.

**Cost.** None.

**Test.** `test_a_job_does_not_hang_when_a_message_to_the_daemon_cannot_be_sent`.
