# A rename moved times that colleagues had seen

Bug: carry1, carry2
Found by: a ten-minute record under faults

**How it showed.** One version of a file had two times of modification, 0.2 s apart. Its job had put it in place by exchanging two folders, and then
exchanged two others in another volume.

**Cause.** After a rename a job sends a carrier for the draft and for each file that it has written since, so that their times rise in order if the
rename turns out late. The sequencer judged each carrier as it does any change: it was late, and moved its file's time, whenever a colleague had
looked at that file. So it did under the floor of any earlier restamped change. And an exchange counted both its names as published, so the retired
version and all written after it were carried too.

The first guess was the carrying into other volumes. That only widened it.

**Fix.** A carrier that follows a rename which was in time keeps its time, and no carrier is late for reads of its own file. An exchange publishes
nothing under the name that the job has just made for the draft.

One case is left (carry2): the rename is late, and a colleague has seen a file that was edited after the draft. The draft must be newer than the
colleague's build and older than that edit, whose time is from before the build. No times satisfy all three. The time rises, since either other choice
always leaves a stale build. This one does only if that file is itself an object, and a colleague has edited its source since it was saved.
Making every such rename wait for the edit does not help, since it is then
later still.

**Cost.** None that was measured.

**Test.** `test_a_time_that_a_colleague_has_seen_stays_when_its_job_publishes_another_file`. Its first version passed without the fix, because the
batch lingered and took in the rename. It now prints between the two. The case of carry2 is marked as a race: the colleague must look in the 0.3 s between
the two batches, and the job must rename within a round trip.
