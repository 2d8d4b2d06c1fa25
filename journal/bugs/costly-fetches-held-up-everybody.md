# One user's costly fetches held up everybody's

Bug: s13
Found by: the review that listed the bugs

**How it showed.** Eve fetched a file 200,000 folders deep on eight connections. Ann's look-up waited 50 s.

**Cause.** All fetches shared one pool of threads, in the order of their arrival.

**Fix.** A thread that comes free goes to the user who has the fewest, and nobody gets the last one. Fetches for a
connection that has closed are dropped. Depth is still not limited: a rename can deepen a tree whose height nobody
knows.

**Cost.** One more thread for each volume.

**Test.** `CostlyFetchesHoldUpNoOtherUser` in `tests/hostile`.
