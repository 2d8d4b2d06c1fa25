# truncate() closed its descriptor before its verdict

Bug: d2
Found by: the review that listed the bugs

**How it showed.** Under `--chaos`, a process that could not be checkpointed truncated a local file with held changes, and the
job ended with an internal error.

**Cause.** `truncate` opens, resizes and closes. The resize may be a guess, and a process without a clone must hear the verdict
before it changes its descriptors.

**Fix.** It waits for the verdict first, and closes the descriptor whichever way that goes.

**Cost.** None.

**Test.** `test_a_process_that_cannot_be_checkpointed_truncates_a_local_file_that_has_held_writes` in
`tests/system/jobs/test_regressions_from_chaos_runs.py`.
