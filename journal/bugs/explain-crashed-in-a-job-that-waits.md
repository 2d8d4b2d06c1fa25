# `--explain` crashed in a job that waits

Found by: a recorder of long-lived, busy files (seed 8104), which starts every job with `--explain`

**How it showed.** `ahead run --wait --explain` died of `SIGSEGV` whenever its command had ended. The writes were saved, but the command's status was lost.
A job that waits since its kernel lacks something takes the same path. The bug came with `98bc8b0c`, and was in no release.

**Cause.** The remedy for a wait had begun to depend on the details of its longest case, which are in the job's shared memory. A job that does not run ahead maps none.
No test used the two options together.

**Fix.** The details are looked up only for a reason that needs them.

**Test.** `test_a_job_that_waits_is_explained_and_keeps_its_status`.
