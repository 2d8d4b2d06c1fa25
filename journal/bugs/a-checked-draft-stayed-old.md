# A draft that was checked and renamed late stayed older than its object

Bug: reout1
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `gen >draft; cmp -s draft source || mv draft source` was delayed while a colleague built from the old source. The new
source was older than the object, and `make` never built again. So it was after `test -s draft`, a `cat` of any file written later, or 256
later files. 0.3.0 does not have this bug.

**Cause.** `UnseenTimes` in `runtime/vfs/late_times.cc` takes any `stat` or `fstat` for a look at the time, and stops there or at its cap.
`kCarriesTime` on the rename turned the sequencer's own touch off all the same.

**Fix.** A job that cannot carry a file's time leaves that flag off, so the sequencer touches the file if the rename is late, as in 0.3.0.
It does so only if all that was written after the draft is new files that have not been renamed, or the touch could hide an edit.

**Tried and rejected.** On paper: making the rename a guess that it is not late fails once the look is confirmed. Restamping a delayed write
whose time is looked at misses the look at a later file, and the cap.

**Remains.** By reading: a checked draft still keeps its time if an older file, even a log, was written between it and its rename, or a later
draft was renamed first. The two halves of P32 conflict there. A source that was removed and made anew counts as a new file.

**Cost.** As in 0.3.0, a program that has looked at such a draft sees its time move at a late rename, past those of the new files. The rename
walks the unconfirmed writes since the draft's; that was not timed.

**Test.** `test_a_draft_that_is_checked_and_renamed_late_is_newer_than_what_was_built_meanwhile`.

**Tried later.** Letting the sequencer touch the draft, and carrying the unseen edits after it, ends the case of the older log. But
`test_a_rename_keeps_the_time_of_its_file` then fails, since it makes the same calls (write, look, edit another file, rename late) and needs the
time that it saw to stay. No one time is both unchanged and later than the colleague's build, so one half of P32 must give way. It was not kept.
