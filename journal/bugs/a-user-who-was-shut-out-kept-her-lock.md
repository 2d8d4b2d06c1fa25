# A user who was shut out kept her lock by staying away

Bug: s17
Found by: the review that listed the bugs

**How it showed.** Eve held a lock in a folder that was then closed to her. She connected for a moment now and then, and
the owner never got the lock.

**Cause.** A holder's rights were checked only if she was connected when somebody wanted the lock, since her groups were
known only from the connection. Each Hello kept the lock from lapsing.

**Fix.** A session remembers the identity of its last connection, and is judged by that while it is away.

**Cost.** None.

**Test.** `AUserWhoIsShutOutKeepsNoLockByStayingAway` in `tests/hostile`.
