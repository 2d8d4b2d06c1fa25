# epoll missed events

Bug: r14
Found by: the review that listed the bugs

**How it showed.** A program that waits with `EPOLLET`, as Go and tokio do, hung in three ways: after `EAGAIN` on its output, on a
FIFO's second writer, and on a socket in a set that a child had used.

**Cause.** A write gave `EAGAIN` while the supervisor had a backlog, though the stream had room, so no edge followed. A FIFO's end
was added to the count of its bytes, so the next byte cancelled it. And the second process to hand a set to the kernel dropped
every member that had turned real, even one that the first had closed and so never given.

**Fix.** Such a write waits until the backlog is gone or the stream is truly full. Ends are counted apart from bytes, one for each
writer. Each member notes the sets in which the kernel has been given it.

**Cost.** None.

**Test.** `test_a_writer_that_is_told_eagain_gets_an_edge` and `test_epoll_misses_no_event_of_the_jobs_own_channels` in
`tests/system/channels/test_channel_answers.py`.
