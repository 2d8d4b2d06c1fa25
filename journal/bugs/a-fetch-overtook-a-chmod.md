# A job was refused a folder that it had just opened

Bug: score3
Found by: a tester of the core promises

**How it showed.** `chmod 700 closed; cat closed/file` failed with `EACCES` in a job, if the folder's names were not cached.

**Cause.** The fetch overtook the unsaved `chmod`, and was refused by the old mode. A refusal is no guess, so it went straight to the program.

**Fix.** If a fetch is refused while the process or the job has anything unconfirmed, the process waits for that and asks again.

**Cost.** Up to two round trips for such a refusal. One that the cache can give costs nothing.

**Test.** `test_a_job_may_use_the_folder_that_it_has_just_opened` in `tests/system/files/test_closed_folders.py`.
