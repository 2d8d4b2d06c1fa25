# Fencing the waiters for a lost mapping could stop the server

Bug: serverb2
Found by: a tester of the first fixes

**How it showed.** A stream ended with a lock on a mapped file, on which a hundred or more streams had locks, each with
65,536 locked files. The server stopped at an assertion. Had the stream's lock lapsed instead, so would each successor.

**Cause.** The fix of m24 fenced all the waiters in one log entry. A stream's row lists its locked files, so together
they could be larger than an entry may be.

**Fix.** The waiters are fenced a bounded part at a time, and the lost lock stays until the last of them is.

**Cost.** None. Whoever may write a file can still fence those who have range locks on it, as they can ruin its content.

**Test.** `WaitersForALostMappingAreFencedThoughTheirRowsFillMoreThanAnEntry` in `tests/unit/server/limits_test.cc`.
