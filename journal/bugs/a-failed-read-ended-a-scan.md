# A failed read passed for the end of a table

Bug: u3, u4
Found by: the review that listed the bugs

**How it showed.** After one EIO during a sweep, 50 files of 50 had lost their content, and nothing was logged. With one
flipped bit on one server of three, `ls` showed part of a folder and succeeded.

**Cause.** While RocksDB 7.8's iterator looks for range deletions, it drops the error if it cannot read the first block
of a level's next file, and with it the rest of the level (upstream pull request 11782). Compactions in 7.8 do not take
that path.

**Fix.** Scans set `ignore_range_deletions`; the project deletes no ranges. A listing of a live folder is also compared
with the folder's own count of names, and a difference is damage.

**Cost.** None.

**Test.** `test_failed_reads.py`; `AScanIsWholeOrUnsound` in `tests/unit/store/failing_reads_test.cc`, which fails every
read in turn; `FetchTest.AFolderThatLacksANameIsNotListed`.
