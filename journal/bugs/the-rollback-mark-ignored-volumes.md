# A disk's mark did not rise with its volumes

Bug: store3

**How it showed.** Found by reading: in a later group, a device that was rolled back to any moment since its server
started showed neither sign of it. With `wait_for_all = false` it could then vote, having forgotten saved writes.

**Cause.** The mark rose only with the group's own log, which in a later group never grows.

**Fix.** It rises with any of the group's logs.

**Cost.** Two small syncs a second on each server of a busy later group.

**Test.** `test_the_mark_of_a_disk_rises_while_only_a_volume_is_written`.
