# One user's sparse files gave everybody `EDQUOT`

Bug: sequencer2
Found by: a developer who was fixing or testing that area

**How it showed.** With no quota set, 16,384 files of 256 TiB of holes made every other user's writes fail with
`EDQUOT`.

**Cause.** The volume's usage is capped at 2^62 bytes so that it cannot overflow, and one user could have all of that.

**Fix.** A user may have a sixteenth of what can still be counted.

**Cost.** A user's files in one volume can have about 240 PiB, holes included.

**Test.** `SparseFilesLeaveOthersRoomWhereThereIsNoQuota` in `tests/hostile`.
