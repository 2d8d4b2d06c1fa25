# Founders drew each other into no founding

Bug: storeb5
Found by: a tester of the first fixes

**How it showed.** One new cluster in some thirty, on a busy machine, never started. A server said "its disk is from before the
cluster was founded again".

**Cause.** Since the fix of c5 a poll carries a newer membership, and an empty disk enters the founding that comes with it. A founder
can read the membership from etcd a moment before the founding's id. Its polls then made the others enter a founding without an id,
and the true one looked like a later one to them.

**Fix.** A server sends no membership until it knows its founding.

**Cost.** None.

**Test.** `Peers.AServerThatKnowsNoFoundingDrawsNoOtherIntoOne`.
