# A full output holds up an unrelated removal

Bug: mend1
Found by: a developer, while mending a related hang

**How it showed.** While a job's standard output was held up by a full pipe, a process that had written none of it waited before it removed a file.

**Cause.** From reading: since [news of a copy could go round the stamps](news-of-a-copy-went-round-the-stamps.md), every change that could destroy an
original waits for such output. That fix brought this bug.

**Fix.** None yet.

**Rejected on paper.** Holding up only the removal of files that the job has read: the copy may have come through `ssh` or a plain program.

**Cost.** None.

**Test.** `test_a_full_output_does_not_stop_one_whose_news_of_it_was_undone`, with a removal.
