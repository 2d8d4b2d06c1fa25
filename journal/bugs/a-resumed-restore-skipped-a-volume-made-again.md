# A resumed restore skipped a volume that had been made again

Bug: tools13
Found by: a tester of the operator's tools

**How it showed.** A half restored volume was deleted, made again on another group and given a schedule. The restore then exited with 0, and left it
empty.

**Cause.** The record that a volume had been begun went by its number in the backup alone, so it also covered the new volume at that path. An open
root that had changed then passed for a finished one.

**Fix.** The record names the volume's number in this cluster too, and no number is used twice. That also covers a volume that is renamed away. Having
`volume delete` tell the restore would have missed that case.

**Cost.** None.

**Test.** `test_a_resumed_restore_fills_a_volume_that_was_deleted_and_made_again`.
