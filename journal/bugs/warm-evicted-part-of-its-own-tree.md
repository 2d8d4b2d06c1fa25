# `ahead warm` evicted part of its own tree

Bug: mnt22
Found by: a tester of the mount

**How it showed.** Of a tree that fitted the cache, half was left uncached, with status 0.

**Cause.** Small files that were cached already were passed over, so their segments stayed the oldest, and fetching the rest evicted them.

**Fix.** The survey marks those segments as used, and each block of a cached file is checked.

**Cost.** None.

**Test.** `test_warm_leaves_a_tree_that_fits_wholly_cached`.
