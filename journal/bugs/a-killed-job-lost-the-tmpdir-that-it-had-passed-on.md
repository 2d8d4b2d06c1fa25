# A killed job lost the $TMPDIR that it had passed on

Bug: known18
Found by: the review that listed the bugs

**How it showed.** A job wrote its `$TMPDIR` to the share and was killed. The folder was removed, so a farm job that had inherited it failed.

**Cause.** Only the supervisor knew that the folder was to stay. After a kill, the daemon or `ahead run` cleans up.

**Fix.** The supervisor marks it on disk as soon as it knows, and before it sends a batch that holds the path. The mark is the sticky bit of the folder above.
To keep the folder after every kill would have littered `/tmp`.

**Cost.** One `chmod` in such a job.

**Test.** `test_tmpdir_stays_if_a_farm_job_may_have_inherited_it`.

**Wrong guesses.** The mark was first a file. It could never be removed, since two may clean up one after the other, and a job must leave nothing but its folder.
