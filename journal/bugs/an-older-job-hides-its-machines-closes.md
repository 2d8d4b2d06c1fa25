# A job of 0.3.0 hides its machine's closes (open)

Bug: roll3
Found by: a tester of upgrades

**How it showed.** A job of 0.3.0 outlasted the upgrade of its daemon, and wrote a file. While it lived, no watcher heard that file closed, even after a write on the plain mount.

**Cause.** From reading: its `OpenFiles` has no marks, so `ClosedFiles::note_survey` keeps it as a writer of all that it has written.

**Fix.** None yet. The daemon could take each survey of such a job as marked, and as saved up to the one before.

**Test.** `test_a_job_from_before_the_upgrade_hides_no_close_on_its_machine`, an expected failure. It needs `AHEAD_RELEASED_BIN`.
