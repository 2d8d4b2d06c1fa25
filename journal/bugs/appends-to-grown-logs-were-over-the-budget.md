# Appends to logs that had grown were over a batch's budget

Bug: stress11
Found by: a tester of large jobs

**How it showed.** A process appended a line to each of 8,000 logs, which a colleague had made grow. The servers refused the batch with E2BIG,
and the process was rolled back, often more than once.

**Cause.** `BatchCost` reckoned the bytes to hash from the size in the cache. An append guesses no size, so nothing corrected that.

**Fix.** An append is charged as for the largest file. Other writes guess no size either, and are still charged by the cached one, so thousands
of them to grown files may be refused in the same way. That was read and not tried. Charging those in full would cut every copy of small files
into more batches.

**Cost.** A batch closes after appends to about a thousand different files.

**Test.** `test_appending_to_logs_that_have_grown_meanwhile_does_not_meet_e2big`. Without the fix it sometimes passed, since it needs over 4,000
appends in one batch.
