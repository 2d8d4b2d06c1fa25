# Opening a job's `$TMPDIR` renews the change times there

Bug: files4

**What is wrong.** A job is shown the time of its call as a temporary file's change time. The kernel stamps the file later, when the held change is made. Once an outsider has come, the job and the outsider both see the kernel's time, so for the job it has risen once with no change.
A `tar` in the job that is reading the file just then says "file changed as we read it", and exits with 1.
989d9ddd went on showing the job its own time, so that `tar` succeeded, but the job and outsiders never agreed.
Times of modification stay as they were shown.

**The way round.** Run `chmod 700 $TMPDIR` at the start of the job, which opens the folder.

**Proof.** No call sets a change time, short of setting the machine's clock. A change that follows a guess cannot be made on disk before the guess is confirmed. So a `stat` in between can give the kernel's final time only by waiting for that confirmation, and `fstat` does not say
whether its caller wants the time. stdio calls it for every file that it opens, so every compiler would wait. [That was tried](../guarded-tmpdir.md#two-later-tries-neither-kept): the test passed, and a build took 4.7 and 5.9 s for 2.0 and 2.2.
So this can be fixed only by giving up running ahead in an ordinary build.

**Test.** `test_an_outsider_finds_the_change_time_that_the_job_was_shown_in_its_temporary_folder` in `tests/system/files/test_rare_file_calls.py`.
