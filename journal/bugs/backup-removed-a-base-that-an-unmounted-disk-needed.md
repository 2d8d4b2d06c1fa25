# `backup` removed a base that a disk needed which was not mounted

Bug: uops3 (open in part)
Found by: a tester of the operator's tools

**How it showed.** An incremental backup lay at the top of a USB disk. While that was not mounted, its base was replaced, and was removed as unneeded.

**Cause.** A folder in `.needed-by` counted as unread only if it could not be listed. A bare mount point can be.

**Fix.** It also counts as unread if it shows no backup. The command says so, and how to free the bases.

**Still open.** Another disk with backups of its own may be mounted there. That looks just like a folder that the operator has removed and made anew
for the next week, and a mark in the folder would be gone in both cases. So the base could be kept only by keeping every week's for good for such
operators, which would fill their disks. We did not build that. Each disk should have a mount point of its own.

**Cost.** While a listed folder is empty, replaced backups keep their room.

**Test.** `tests/system/backup/test_backups_on_other_disks.py`, whose case `another disk` is the expected failure.
