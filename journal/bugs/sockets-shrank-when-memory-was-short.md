# Sockets shrank when the job's memory was half full

Bug: e17
Found by: the review that listed the bugs

**How it showed.** With 600 MB unread in a job's sockets, a process wrote 60,000 bytes to a new pair before reading them, and
hung.

**Cause.** Every channel then got 4 KiB. Linux does that to the pipes of a user who has very many, but never to sockets.

**Fix.** A socket whose write does not fit for that reason turns real. It polls as writable meanwhile.

**Cost.** A round trip for each such socket.

**Test.** `test_a_socket_still_takes_a_write_when_others_hold_much_that_is_unread` in `tests/system/jobs/test_job_limits.py`.
