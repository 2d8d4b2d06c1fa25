# Rare seeds of the job's simulator fail

Bug: lead11 (open)
Found by: a developer, with about 40,000 new seeds of `simulate-job` from 300,001

**How it showed.** 21 seeds rolled back a bystander, 4 ran out of CPU time, and in 3 the search for an order gave up. None reported a wrong answer,
but those last seven went unchecked. The machine was busy, and one of them passed when it was run again. At 6c077ac7 seed 301,075 rolls back a bystander too.

**Cause.** Not established. In seed 305,948 a batch with a guess that a name is absent fails just after the job's own later batch has made that name,
so a [recheck](../../src/run/supervisor/batches/rechecks.h) that the job's own change has overtaken is the first suspect.

**Fix.** None has been tried.

**Test.** `test_the_job_simulator_rolls_back_no_bystander_on_a_rare_seed`, an expected failure.
