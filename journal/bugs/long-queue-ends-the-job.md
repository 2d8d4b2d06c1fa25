# A long queue of connections ends the job as its listener turns real

Bug: bchan1
Found by: a tester of the fixes to channels

**How it showed.** Three processes had 500 connections each in a Unix listener's queue, under a hard limit of 1,024 open files. When the
listener turned real, the job was ended with "Too many open files". At first one client's timeout was enough, through an attempt at arun3, which has been
[taken back](queued-connection-that-turned-real.md).

**Cause.** The supervisor makes each queued connection again through the kernel, and keeps a descriptor for each client.
`reconnect_queued` does not count those against its limit.

**Fix.** The job's own queues together take no more open clients than the supervisor has room for. One that has closed needs no descriptor: counting those too, as we first did, put a long queue out of order. Later clients connect through the kernel, as they do
when the backlog is full. The room is not reserved, so files that the supervisor takes after that can still crowd it.

**Cost.** Those clients wait for their guesses. If the listener then turns real, they are accepted before the older ones, like any that came
through the kernel. That is listed under bchan4, and has an expected failure.

**Test.** `test_a_queue_may_be_longer_than_the_limit_on_descriptors` in `tests/system/channels/test_queued_connections.py`.
