# One user's fences kept dead clients' locks from lapsing

Bug: guards2
Found by: a tester of bad input and excess

**How it showed.** While one user fenced and ended a stream over and over, a dead client's lock was still held after ten times `lock_lease`.

**Cause.** Each fence joined one queue for all users, and silent sessions were looked for only while that was empty.

**Fix.** A stream is queued once, a fenced one only if it has locks, and it leaves when it ends. Users take turns, and silence is looked for
regardless.

**Cost.** None.

**Test.** `ADeadClientsLockLapsesWhileAnotherUserFencesStreams`.
