# A job got ENOSPC on a local disk that had room for it

Bug: e9, e10

**How it showed.** A script with one scratch file at a time, which fitted, failed (e9). So did a large write after a few
small ones to `$TMPDIR` (e10).

**Cause.** Removed files were still open in spent checkpoints and in the supervisor, and the supervisor's reserve took up to
a quarter of the disk.

**Fix.** When the kernel finds the disk full, the process waits until all spent checkpoints are dead, the supervisor has
closed what it is done with, and unused reserves are given up. Then it tries once more.

**Cost.** A true `ENOSPC` takes up to two round trips.

**Test.** The first two tests of `tests/system/test_full_local_disks.py`. The case for inodes uses a declared folder: since
[changes wait for `$TMPDIR`](flag-before-the-log.md), its 15,000 rounds there take five minutes.
