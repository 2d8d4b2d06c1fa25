# A job got ENOSPC on a local disk that had room for it

Bug: e9, e10

**How it showed.** A script with one scratch file at a time, which fitted, failed (e9). So did a large write after a few
small ones to `$TMPDIR` (e10).

**Cause.** Removed files were still open in spent checkpoints and in the supervisor, and the supervisor's reserve took up to
a quarter of the disk.

**Fix.** When the kernel finds the disk full, the process waits until all spent checkpoints are dead, the supervisor has
closed what it is done with, and unused reserves are given up. Then it tries once more.

**Cost.** A true `ENOSPC` takes up to two round trips.

**Test.** The first three tests of `tests/system/test_full_local_disks.py`. The case that first showed it for inodes made 15,000
temporary files, and changed the share while each existed. Since [changes wait for `$TMPDIR`](flag-before-the-log.md), that
takes a round trip for each, five minutes in all, and so overruns its limit of 200 s. Removed files no longer pile up there, so
the test makes 300 in `$TMPDIR`, and the 15,000 in a declared folder, where the old code still fails.

To be exact and faster, a file that is made and removed within one batch would have to get no name at all. But when the change
between the two is journaled, nobody knows yet that the file will go. So the change would have to be rolled back whenever its
batch closed first. We did not build that.
