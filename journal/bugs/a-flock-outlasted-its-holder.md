# A flock on the mount outlasted its holder

Bug: k23
Found by: the review that listed the bugs

**How it showed.** `flock FILE true` had ended, and a colleague's `flock -n` was refused.

**Cause.** The kernel tells the daemon of a last close without waiting. It does wait at each close, but does not say which is the last.

**Fix.** At a close that may be the last, the daemon tells the servers that the lock may be ending, and waits for that. For two round trips and
half a second, they then defer those who would be refused it without waiting. Releasing it there would be wrong, since the daemon cannot see
all who share the open file. A close is known not to be the last if the file has been opened only once, and the closer or an ancestor still
has it. What remains: a lock that a mapping has kept beyond the last `close`, and a failover in that moment.

**Cost.** A round trip for such a close, and a refusal can take that much longer. A flag, which older servers ignore.

**Test.** `test_a_flock_is_free_once_its_holder_has_ended`, and the test after it.
