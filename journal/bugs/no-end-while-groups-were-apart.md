# A job never ended while two groups could not reach each other

Bug: a12
Found by: the review that listed the bugs

**How it showed.** `patience` never ran out, and SIGTERM did not end the job.

**Cause.** The sequencer skipped the batch, and the client, which reached both groups, sent it again without limit and saw no
trouble.

**Fix.** The router notes since when a stream's batch has been skipped for that reason. From the second time it is trouble like
any other, and after `patience` the stream fails with EIO.

**Cost.** None.

**Test.** `test_a_job_can_end_while_two_groups_cannot_reach_each_other` in `tests/system/operating/test_procedures_of_the_guide.py`.
