# A draft that was checked and renamed late stayed older than its object

Bug: reout1
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `gen >draft; cmp -s draft source || mv draft source` was delayed while a colleague built from the old source. The new
source was older than the object, and `make` never built again. So it was after `test -s draft`, a `cat` of any file written later, or 256
later files. 0.3.0 does not have this bug.

**Cause.** From reading the code: `UnseenTimes` in `runtime/vfs/late_times.cc` takes any `stat` or `fstat` for a look at the time, and stops
there or at its cap. `kCarriesTime` on the rename turns the sequencer's own touch off all the same.

**Fix.** None yet. Where a time cannot be carried, make the rename a guess that it is not late. If it is, and the look is unconfirmed, roll
back to the look and carry the times before it. If the look is confirmed, the two halves of P32 conflict: restamping a delayed write whose
time is looked at, or keeping the look in the rename's batch, would avoid that.

**Test.** `test_a_draft_that_is_checked_and_renamed_late_is_newer_than_what_was_built_meanwhile`.
