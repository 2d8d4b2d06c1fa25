# A group that was down silenced every watch

Bug: mnt10
Found by: a tester of the mount

**How it showed.** With one group down, a reconnection to another left the watches in all volumes silent.

**Cause.** One thread made all echoes, and after a gap it waited for each watched folder.

**Fix.** Each volume with a watch has its own thread (`VolumeWatches`). Echoes can run side by side, since one can also wait in the kernel, for a
folder whose lock a stuck call holds.

**Cost.** A thread for each such volume.

**Test.** `test_a_group_that_is_down_silences_no_watch_in_another_volume`.
