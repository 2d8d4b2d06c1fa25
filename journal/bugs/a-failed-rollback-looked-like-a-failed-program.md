# A process that could not be brought back seemed to have failed

Bug: e6
Found by: the review that listed the bugs

**How it showed.** At the limit on processes a rollback could not start a thread again. The process exited with 125, its shell
took the branch for failure, that was saved, and `ahead run` exited with 0.

**Cause.** `die()` ended only its own process, so a wrong guess decided the job's outcome.

**Fix.** It ends the whole job with its message, as a failed assertion does, and nothing later is saved or shown. That holds for
every use of it.

**Cost.** The job ends where one process did. A run that waited would have gone on.

**Test.** `test_a_process_that_cannot_be_brought_back_does_not_seem_to_have_failed` in `tests/system/jobs/test_job_limits.py`.
