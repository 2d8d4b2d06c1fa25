# Writers of one file waited for each other's round trips

Bug: retry5
Found by: a tester of the fixes to the mount and the servers

**How it showed.** With no fault, machines that kept overwriting or touching one file waited for seconds. That came with [turns](a-busy-file-let-a-dead-clients-write-land.md).

**Cause.** A change counted as made when it passed. So it overtook the next in line, whose date was older, and that one needed a further round trip. A line cost the sum of its writers' round trips.

**Fix.** The date is only to tell whether a change may have been made because of a death. One that has waited in line was made before it first arrived, and now counts from then.
Everybody in a line has been heard of since those before them came, so they all pass at their next sending.

| Loops of 15 s, one run each, at a load of 100 | Before | After |
|---|---|---|
| 20 clients at 80 ms truncate and write: turns each, and the longest | 3 or 4; 7.0 s | 14 to 16; 1.8 s |
| 2 clients at 1 ms touch, beside 6 at 600 ms | 39 and 41; 5.4 s | 453 and 463; 1.2 s |
| Those 6 | 3 or 4; 9.7 s | 8 or 9; 3.0 s |

**Cost.** The sequencer notes one more fact for each change of a file.

**What remains.** A change of a busy file still takes three to six round trips, and waits for one or two of the slowest writer's.

**Other ways.** To spare changes of times alone would let a dead client's `touch` land on a later save, and make a stale file look new.

**Test.** `OnlyTheBatchThatWaitedCountsFromItsFirstArrival`. The times are no test.
