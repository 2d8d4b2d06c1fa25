# A batch that repeated a guard filled the server's memory

Bug: s6
Found by: the review that listed the bugs

**How it showed.** A batch of 20 KB made a server take 1.9 GB.

**Cause.** A check took a read lock for each locked file of each guard, as often as the guard was named, and nothing
counted read locks.

**Fix.** Each guard is sent once. A check whose guards hold over two million locks fails with `E2BIG`, and a user who
has that many read locks in a volume waits for some to end.

**Cost.** None.

**Test.** `RepeatedGuardsTakeNoGreatMemory` in `tests/hostile`.
