# A job got ENOSPC on a local disk that had room for it

Bug: e9, e10
Found by: the review that listed the bugs

**How it showed.** A script with one scratch file at a time, which fitted, failed (e9). So did a large write after a few
small ones to `$TMPDIR` (e10).

**Cause.** Removed files were still open in spent checkpoints and in the supervisor, and the supervisor's reserve took up to
a quarter of the disk.

**Fix.** When the kernel finds the disk full, the process waits until all spent checkpoints are dead, the supervisor has
closed what it is done with, and unused reserves are given up. Then it tries once more.

**Cost.** A true `ENOSPC` takes up to two round trips.

**It came back as a timeout.** The case for inodes makes 15,000 temporary files, and changes the share while each exists. Once
[changes waited for `$TMPDIR`](flag-before-the-log.md), that took a round trip for each, and overran the test's 200 s. Now a process that has
such a loop guesses that its next file will be gone before the batch closes (`run/state/fleeting.h`). That file never gets its name, so nobody
can find it too late, and it raises no barrier. The supervisor checks the guess before it sends the batch. A wrong one costs a rollback, after
which the process needs twice as much evidence. A thousand rounds at 20 ms take 0.4 s and 10 turns, or 2.5 s and 45 turns with 30 inodes.

A batch may stay open 30 ms longer for such a file. An outsider who watches the job's own `$TMPDIR` with inotify does not hear of it, and
finds the folder's time moved only once the batch is released. A job that watches anything itself makes no such guess.

**Test.** The first three tests of `tests/system/local_disk/test_full_local_disks.py`, with the original workload, and `tests/system/test_fleeting_files.py`.
