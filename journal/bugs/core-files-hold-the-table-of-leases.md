# A core file held the client's table of leases

Bug: check2b
Found by: the promise check

**How it showed.** With leases on, the test of core files found one of 42 MB, where it is 17 MB without. At 6784f15 it was 32 MB, just within that test's limit.

**Cause.** `allow_core_file()` excluded the job's shared memory and the cache's index. `LeaseUses` is mapped just after them, and was left in.

**Fix.** The range takes it in, whether or not it has been mapped.

**Cost.** None.

**Test.** `test_a_core_file_leaves_out_the_table_of_leases` in `tests/system/cache/test_leases.py`.
