# A late rename hid an edit in another volume

Bug: reout3
Found by: a tester of the fixes to a job's output, signals and times

**How it showed.** `cp src/source draft; echo new >src/source; mv draft object`, delayed while a colleague looked, left the stale object the
newer, if `src` was another volume.

**Cause.** From reading the code: `UnseenTimes::carry()` moves the draft's time, but skips the later files of other volumes.

**Fix.** They are carried too, in a batch for their volume, to which the stream's floor follows. The process's checkpoint does not serve beyond that
boundary, so such a carrier is no guess, and is dropped if the servers refuse it. It costs a batch for each change of volume among the carried files.

**Test.** `test_a_draft_that_is_renamed_late_stays_older_than_a_later_edit_in_another_volume`.
