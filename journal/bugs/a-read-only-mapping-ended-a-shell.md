# A read-only mapping made a lost lock end the whole shell

Bug: rejob4
Found by: a tester of the fixes to jobs

**How it showed.** In `ahead shell`, one background command had a read-only shared mapping, and another held a lock on another file. The daemon was
killed. The whole session ended with "the job's locks have gone with it", where only the holder should have been killed. Release 0.3.0 passes the
test.

**Cause.** From reading: `LockHolders::find()` asks `Overlay::has_mappings()`, which now counts every shared mapping, since all are on the mount.

**Fix.** Only mappings that can have stores count, by `Process::mount_of_stores`.

**Test.** `test_a_shell_with_a_read_only_mapping_outlasts_a_lost_lock`.

**Wrong guesses.** None.
