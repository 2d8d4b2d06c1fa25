# A close overtook writes that had taken no checkpoint

Bug: tclient2
Found by: a tester of the client

**How it showed.** A process locked an inherited descriptor, wrote a file of the share five times, synced it and closed the
lock. The next holder read only the first write. So did the peer of a process that had called `mlock`, at the end of its
stream.

**Cause.** A close is put off by the checkpoint that keeps the description open. A process that cannot be checkpointed, or is
too large, writes without one while the servers have room, and the kernel then closed at once.

**Fix.** A `close`, `dup2`, `close_range`, `execve` or `exit` that outsiders could notice first waits for such writes, its
own or those that it has heard of.

That left a process whose `fcntl` locks are the kernel's and that is killed from outside. Its locks passed on at once, and its last writes,
or a truncation or rename that it was waiting for, then landed on the next holder's work. Waiting does not cure that, since it can be killed
while it waits. So while it holds such a lock the mount makes its changes, and the kernel lets nobody die in the middle of one of those.
Whatever else a call of its leaves held is waited for before that call returns.

**Cost.** A round trip at such a call, and a few for each change that is made under an `fcntl` lock on an inherited descriptor.

**Test.** `tests/system/local_disk/test_visible_closes.py`.
