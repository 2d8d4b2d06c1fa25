# A `chmod` overtook the writes behind it

**Fixed.** It cost a round trip, and changed no result.

**How it showed.** vim's `fsync` of its swap file took 127 ms over 60 ms. The second batch of writes was refused as overtaken, and sent again.

**Cause.** The `chmod` before it had gone in another stream of the same mount. Its verdict gave the date at which the next batches' makers were alive, which was just the time of that change.
`ReadTimes` keeps the last use by other streams in whole microseconds before the latest, rounded so as to err late. So once the first batch had been noted, the `chmod` seemed to come after its own verdict.

**Fix.** Arrivals are noted in whole microseconds, so nothing is rounded. They were already noted at the start of the sequencer's turn, which is earlier than that.

**Test.** `test_writes_that_follow_a_chmod_are_not_sent_twice`.
