# A watch missed writes to a file with a second name

Bug: mnt3
Found by: a tester of the mount

**How it showed.** After `cp -al`, a colleague's write was heard only in the folder that this client had listed last.

**Cause.** News of an inode was filed under the one folder in which the cache last saw it.

**Fix.** The entries of all watches are indexed by inode, and each is told once for each version.

**Cost.** None.

**What remains.** The close of this client's own job is still told in one folder only.

**Test.** `test_a_watch_hears_a_write_to_a_file_that_has_another_name`.
