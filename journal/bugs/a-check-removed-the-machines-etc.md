# A check removed the machine's /etc

Bug: roll1
Found by: a tester of upgrades

**How it showed.** `./dev history --upgrade-from` with the programs of 0.2.0, run as root, removed `/etc` and `/boot` of the machine. Compilers, user
names and the package sources went with them. Only what Debian's packages bring could be put back.

**Cause.** After a trial of `$TMPDIR`, the check removed the folder two above the one that the job had named. Since 0.3.0 that is the job's own. In
0.2.0 `$TMPDIR` lies directly in `/tmp`, so it was `/`. The removal stopped at its first error, in `/proc`, and the check suppressed that error.

**Fix.** It removes that folder only if the path has the form of a guarded one. By a search, every other removal of a tree in the tests is of a path that the test
has made itself.

**Cost.** The folders of 0.2.0's killed jobs stay in `/tmp`.

**Test.** `test_the_clean_up_after_a_job_removes_nothing_above_its_place`.
