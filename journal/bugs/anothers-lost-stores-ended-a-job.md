# Another's lost stores ended a job

Bug: rerun7
Found by: a tester of the fixes to jobs

**How it showed.** A job had saved its stores to a file and unmapped it. A quota then refused a plain program's stores there, and the job's next `rm` ended it with 125.

**Cause.** From reading the code: `LostStores::hear` takes a loss in any file that the job has ever mapped for writing as the job's own.

**Fix.** Only losses count from while the job had the file mapped, or a killed mapper's stores were on their way. So it reads the daemon's list as each mapping ends.
While both have the file mapped, nobody can tell whose stores a page had.

**Test.** `test_a_job_whose_own_stores_are_saved_outlasts_anothers_loss`.
