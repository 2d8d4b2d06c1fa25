# A move to an old group copied without end

Bug: upgrade5
Found by: a tester of upgrades

**How it showed.** Each old server copied the whole volume, could not open it, and began again.

**Cause.** A store was lent to any borrower.

**Fix.** Every call between servers carries its caller's version. The loan is refused below the store's, with a reason that `ahead volume list` shows.

**Cost.** None.

**Test.** `test_a_move_that_waits_for_an_old_group_does_not_copy_without_end` in `tests/system/upgrades/test_mixed_releases.py`, which needs
`AHEAD_EARLIER_BIN`.
