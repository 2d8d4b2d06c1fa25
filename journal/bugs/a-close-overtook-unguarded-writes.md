# A close overtook writes that had taken no checkpoint

Bug: tclient2
Found by: a tester of the client

**How it showed.** A process locked an inherited descriptor, wrote a file of the share five times, synced it and closed the
lock. The next holder read only the first write. So did the peer of a process that had called `mlock`, at the end of its
stream.

**Cause.** A close is put off by the checkpoint that keeps the description open. A process that cannot be checkpointed, or is
too large, writes without one while the servers have room, and the kernel then closed at once.

**Fix.** A `close`, `dup2`, `close_range`, `execve` or `exit` that outsiders could notice first waits for such writes, its
own or those that it has heard of. A process whose `fcntl` locks are the kernel's waits for everything, and at `fsync` too,
since it may be killed.

**Cost.** A round trip at such a call.

**Test.** `tests/system/test_visible_closes.py`.
