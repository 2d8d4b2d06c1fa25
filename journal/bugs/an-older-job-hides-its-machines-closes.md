# A job of 0.3.0 hides its machine's closes

Bug: roll3
Found by: a tester of upgrades

**How it showed.** A job of 0.3.0 outlasted the upgrade of its daemon, and wrote a file. While it lived, no watcher heard that file closed, even after a write on the plain mount.

**Cause.** From reading: its `OpenFiles` has no marks, so `ClosedFiles::note_survey` keeps it as a writer of all that it has written.

**Fix.** A daemon takes back no job from before version 12, so such a job ends at the upgrade. To take each of its surveys as marked would have been a guess.

**Test.** `test_jobs_of_earlier_releases.py`, which speaks to the daemon as such a job would.
