# A job missed an outsider's new file, while a sibling's removal of that name was being released

Bug: ucore4
Found by: a tester, who tried [ucore2](log-read-while-an-append-was-released.md) on names

**How it showed.** One process of a job removed a local file. An outsider made it again, and then raised a flag. A second process saw the flag, and no file.

**Cause.** The overlay keeps a held name until its batch is released, which is a round trip after it has been made if the job's output goes to the share.
A look that it answers then has no check left to be repeated by. The same went for a file's mode and times.

**Fix.** A look at a name that outsiders may change, or at the status of such a file, waits for the release of a change that is confirmed.

**Cost.** Such a look waits, usually for microseconds. Names in `$TMPDIR` do not.

**Test.** `test_a_job_that_has_seen_an_outsiders_flag_sees_what_came_before_it` in `tests/system/local_disk/test_reads_during_a_release.py`.
