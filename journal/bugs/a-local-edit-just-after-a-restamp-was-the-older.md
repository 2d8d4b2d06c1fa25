# A local edit just after a restamp was the older

Found by: CI, in one run of `test_a_temporary_source_that_is_edited_after_its_object_is_the_newer`

**How it showed.** A script wrote an object on the share, slept for 50 ms, and edited a private source. A colleague's look had the object restamped, and `make` then built nothing.

**Cause.** The edit is made as soon as the verdict comes, after a rollback or a wait, so the 50 ms are gone. The kernel stamps it by its coarse clock, which is up to a tick (4 ms here) behind,
while the sequencer reads the exact time. In 32 runs on a busy machine the edit was newer by as little as 3 ms. A public local file has the same fault, and a server whose clock is a little ahead widens it.

The failure itself did not come again with equal clocks. With the server's 9 ms ahead, all three kinds of local file failed.

**Fix.** When a verdict shows a later time than its batch proposed, the supervisor waits until the coarse clock has passed that time, before it acts on the verdict.

**Not fixed.** It allows for a server that is up to 10 ms ahead. With more skew, local times and the share's cannot be compared that closely, with or without a restamp.

**Cost.** Up to a tick for each restamped batch, and none if the verdict has travelled for longer than that. Up to 10 ms more if the server's clock is ahead.

**Test.** `test_a_local_edit_that_is_made_just_after_a_restamp_is_the_newer`.
