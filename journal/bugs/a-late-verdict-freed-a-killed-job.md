# A late verdict let a killed job end too soon

Bug: core11
Found by: a tester of the core

**How it showed.** A job that wrote two volumes was killed in an outage, and ended within a millisecond. Its rename then replaced a colleague's later save.

**Cause.** On any verdict but "passed" the daemon forgot the deadlines of all later batches, as they would be skipped. That holds within one volume. Here the second volume's verdict came when the job had gone back, and had sent new batches to the first.

**Fix.** Only those of the same volume are forgotten. The others get their own verdicts. [`alive_at`](a-dead-clients-change-landed-on-a-later-save.md) refuses this rename as well.

**Test.** `test_a_killed_job_that_spans_volumes_does_not_overwrite_a_later_save`.
