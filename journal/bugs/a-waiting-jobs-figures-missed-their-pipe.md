# A waiting job's figures missed their pipe

Bug: rerun2
Found by: a tester of the fixes to jobs

**How it showed.** `ahead run --wait --stats >(cat)` succeeded, and wrote nothing.

**Cause.** From reading the code: `run_waiting` puts `/dev/null` over each inherited pipe before it opens `/dev/fd/N`.

**Fix.** With `--stats` or `--trace`, a waiting job keeps its streams.

**Cost.** None.

**Test.** `test_a_waiting_jobs_figures_reach_a_pipe`.
