# A file whose writes were lost can be published by its folder, or by a job (open)

Bug: ccheck1
Found by: the check of the promises

**How it showed.** An outage beyond `patience` lost a write on the mount. With the file still open, its writer renamed the file's folder into the place of the old one, or ran
`ahead run mv new old`. Both succeeded, so a short file replaced the old version. Only the later `close` failed.

**Cause.** The mount's rename of a folder, and a job's batch, wait until such writes are judged, and do not ask how.

**Fix.** None, and none has been built. The rename of the file itself is refused. A file's inode names no folder, so to refuse a folder's would refuse every one in that volume, to all of that
writer's family. A job has already been told that its rename succeeded, so it would have to be rolled back and made to ask the mount. `fsync` or `close` before the rename reports the loss.

**Cost.** None.

**Test.** `tests/system/test_mount_lost_writes.py`, with two expected failures.
