# After a power cut, synced writes to an unchanged file were set aside

Bug: review1
Found by: a review of the recovery code

**How it showed.** The power failed some seconds after a `sync`, during an upload. The share kept 3 of 24 MiB, and the rest was set aside
because "the file has changed".

**Cause.** A batch's spool file is removed at its verdict, and only then is the next told which content it follows. On XFS, or ext4 with
`data=writeback`, the removal outlasted the cut and that record did not.

**Fix.** Each spool file begins with the time of the write before it, which the `sync` covers. The replay matches that with the file's
times, as it does those of the writes that it still has.

**Other ways.** Syncing each record before the removal would write every upload to local disk.

**Cost.** One more record of 48 bytes for a batch.

**Elsewhere.** A replay's notes of its own progress were not synced either, so a second power cut would have had the same effect. They now
are, once for each batch.

**Test.** `test_synced_writes_are_sent_after_a_power_cut`.
