# Shared memory stayed closed, and its process faulted for ever

Bug: d1
Found by: the review that listed the bugs

**How it showed.** A process of a pool spun at 100% of a core, with no fault and no wrong guess, just as the last other holder
of its shared memory ended.

**Cause.** `lower_access()` protected mappings in one pass and recorded that in a second, and asked in each whether another
process held the region. If the answer changed in between, the page was closed while the table called it open.

**Fix.** The first pass marks the mappings that it has chosen, and the second goes by the mark.

**Cost.** None.

**Test.** `test_shared_memory_stays_usable_when_its_last_other_holder_ends` in `tests/system/jobs/test_regressions_from_chaos_runs.py`.
