# A flag or a lock on the share carried no order

Bug: vfs1
Found by: a tester of file calls

**How it showed.** `flock l cat data & flock l rm data` with relayed output, or a copy to a private folder: the removal was saved first, and
a kill lost both.

**Cause.** Reading a sibling's unsaved change only expired its checkpoint, and a lock's stamp went with the unlock.

**Fix.** `WriterStamp::inform()` is the one function by which a process learns of another's past. A guess from the overlay calls it, and
whoever takes or tests a lock observes a stamp of that file's unlocks. A change that is confirmed has left the overlay, so everybody counts
as having heard of the output which it overtook: `Journal::overtaken_by_saved()`.

**Elsewhere.** A flag that is read under a lease left its reader committed, and free to remove a local original at once. Leases are not used
until that output is released.

**Cost.** A checkpoint for a lock that a speculative sibling has just freed. Files share 251 such stamps, so a rollback may be wider than it
need be.

**Test.** `test_an_original_outlasts_its_relayed_copy_when_a_sibling_removes_it`, and the test after it.
