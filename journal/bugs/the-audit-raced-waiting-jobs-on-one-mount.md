# The audit blamed the system for what two programs on one mount may see

Bug: aserv4
Found by: a run of the audit with `--only depose_unawares`

**How it showed.** One case in about 250 had no order. A plain program read what a job under `--wait` on the same client had
written, but had yet to close. Another client then read the old value, before that `close` returned.

**Cause.** The audit's own. Close-to-open allows that history ([mount.md](../../docs/use/mount.md)), and 6784f15 gives it too. The
search cannot judge it, so the plans kept plain jobs apart. They forgot that a job under `--wait` runs on the mount as well.

**Fix.** The plans treat both alike. The checks are as they were.

**Cost.** A few of the jobs that would have been on the mount run ahead instead. Those under `--wait` that have several workers write in
place only under a lock.

**Test.** `test_no_worker_writes_in_place_on_a_mount_that_another_uses` in `tests/system/checkers/test_audit.py`.
