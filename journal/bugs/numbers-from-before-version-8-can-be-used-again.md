# A number that was collected before version 8 can be used again (open)

Bug: host10
Found by: a review of the fixes for shared hosts, locks and revocation

**How it showed.** A hostile client makes a file with the number of one of its user's that was collected before the upgrade. A colleague whose
cache still has the old file from then can read its bytes under the new name. This is what is left of
[s10](an-inode-number-could-be-used-again.md). Snapshots are safe.

**Cause.** An older store has no record of those numbers, so they cannot be told from unused ones of the same range.

**Fix.** None is exact. Refusing all ranges that were leased before the upgrade would fail every creation by the clients that run through it,
which are promised to go on. Such a lease does not name its session, so those clients cannot be excepted either.

**Cost.** None.

**Test.** `UpgradedNumbersTest` in `tests/unit/server/numbers_test.cc`, an expected failure.
