# Elections kept a dead holder's lock for ever

Bug: C2
Found by: a run of the tests in which each sequencer resigned every few seconds

**How it showed.** A test that waited for a lease of 35 s never got the lock.

**Cause.** Each sequencer counted a holder's silence from the start of its own term.

**Fix.** From version 12, a sequencer writes into the rows of an absent holder's streams how much of the lease has run out, and its successor counts on from
there. A holder that connects has that cleared, and is welcomed only once the clearing is saved. Time without a sequencer still does not count.

**Other ways.** A time of day in the row would count an outage of the servers against their clients.

**Cost.** One optional field in a row. Up to thirty changes of each such row while its client is absent.

**What remains.** A term of under 3 s does not count, since a living holder may not have found that sequencer.

**Test.** `LockTest.ALeaseRunsOnThroughElectionsUntilItsHolderIsHeard`.
