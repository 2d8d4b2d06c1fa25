# The redo log was believed after a power cut

Bug: review2, review3
Found by: a review of what the code assumes of disks

**How it showed.** A synced file in `$TMPDIR` got its older bytes back at the first visit. In another run the folder gave `EIO` for good.

**Cause.** The log was never synced, so its header on disk was of any earlier moment. It could call made changes unmade, or name frames that had been
cut off.

**Fix.** A job's `fsync` on that disk syncs the log first. The header has the boot's id, and a log of another boot is not replayed, which covers
`msync` and torn frames. Such a log, or a damaged one, is renamed `redo.set-aside`, and the folder is opened as it is, with a warning.

**Cost.** One more `fdatasync` for a job's `fsync` on the disk of its `$TMPDIR`. Earlier releases leave the new field zero, which stands for any boot.

**Test.** `test_tmpdir_after_a_power_cut.py`, and `test_a_redo_log_of_an_earlier_boot_is_set_aside`.

**What did not work.** The boot's id alone is not enough: a disk can be lost and mounted again within one boot. It would also throw away a sound log
when a laptop is shut down out of the servers' reach. So a recovery that cannot finish syncs the log and clears the id.

**What remains.** If `ahead run`, its supervisor and the daemon are all killed at once and the machine then restarts, the log is set aside as after a
power cut.
