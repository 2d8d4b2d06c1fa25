# A colleague's look-ups rolled back a bystander

Bug: o10 (open in part)
Found by: the review that listed the bugs

**How it showed.** While a job's link was cut, a colleague looked up three million names elsewhere. The job's changes were restamped,
and it was rolled back for having seen their first times.

**Cause.** The table of read times is of a fixed size. A fact without an entry counts as read when the last one in its bucket was evicted.

**Fix.** An inode that is private to the job is not judged by the table, since its mark is exact. And names have a table of their own, so
they evict no file or folder. A name counts as read only if its folder's entry, too, says that some name there was.

Colleagues who read over a million *different files* during one cut can still restamp a change to a file that is not private. With
bounded memory some such limit must exist, and it errs on the safe side.

**Cost.** Up to 32 MiB more for a busy volume.

**Test.** `test_a_colleagues_looks_at_other_names_roll_nobody_back` and the one after it, in `tests/system/rollback/test_needless_rollbacks.py`. What is left has an expected
failure, `ReadTimes.AColleaguesReadsOfMillionsOfOtherFilesDoNotCount`.
