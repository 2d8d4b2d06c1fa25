# A loop of scratch files took a round trip for each over a slow link

Bug: lead3

Found by: the system tests

**How it showed.** The test of e18 makes 3,000 files in `$TMPDIR` over a link of 1 s, with a guess in the life of each. It no
longer ended.

**Cause.** Since the fix for outputb4, a guess must still be true when the name before it is made. Over a link that is too slow
for holds, that takes a round trip.

**Fix.** Such files stay unnamed, as they already did when they cost barriers.

**Cost.** None.

**Test.** `test_locking_temporary_files_one_at_a_time_does_not_use_up_the_supervisors_descriptors`, with its first workload.
