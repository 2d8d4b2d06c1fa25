# A move filled the disks of its target group

Bug: c8
Found by: the review that listed the bugs

**How it showed.** A move that only just fitted ended all three servers of the target group, at the next flush of
another volume.

**Cause.** Copying heeded neither the free room nor the reserve.

**Fix.** Before each slice and each batch of entries, an arrival checks that all that is left fits above the reserve. If
not, that is its trouble, and the move waits.

**Cost.** A volume cannot be moved into a disk's reserve.

**Test.** `test_a_move_to_a_group_with_too_little_room_does_not_stop_that_group`.
