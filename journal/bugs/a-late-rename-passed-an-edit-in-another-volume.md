# A late rename hid an edit in another volume

Bug: reout3
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `cp src/source draft; echo new >src/source; mv draft object`, delayed while a colleague looked, left the stale object the
newer, if `src` was another volume.

**Cause.** From reading the code: `UnseenTimes::carry()` moves the draft's time, but skips the later files of other volumes.

**Fix.** None yet. Carry those too, or stop at them as at a time that has been seen.

**Test.** `test_a_draft_that_is_renamed_late_stays_older_than_a_later_edit_in_another_volume`.
