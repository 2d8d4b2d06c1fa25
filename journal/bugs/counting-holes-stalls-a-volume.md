# Counting one user's holes stalls a volume

Bug: seat3
Found by: a tester of shared hosts and rights

**How it showed.** With a client of her own, a user copies her file of 4 GiB 3,000 times in one batch, punches a hole in each copy and empties it. A
colleague's save then took 12 s, and 6.5 s with half the copies. She can repeat it at will.

**Cause.** By the code: a file's first hole makes `Draft::finish` walk its whole old tree, which `bytes_to_hash` leaves out. For an emptied file that
is 0, so `Sequencer::finish_content` does the walks on the sequencer's thread if the indexes are pending. Her blocks are all alike, so rewriting one
keeps them so. Otherwise the walks count as a small content job: one for 5,000 copies of 8 GiB had not ended after 90 s.

**Fix.** None yet. Count the old tree's indexes in `bytes_to_hash` when holes are counted, and in `BatchCost` to match. Skip what a truncation drops,
and remember the count for each index's hash.

**Test.** `CountingThemStallsNobodyElse`, an expected failure.

**Wrong guesses.** One write just before the batch did not keep the indexes in memory. It takes writers that never pause.
