# A job ended when it opened a temporary program that was running

Bug: jobs2
Found by: a tester of the fixes to a job's ordering and local files

**How it showed.** An outsider, or a program on the plain mount, ran a program in the job's `$TMPDIR`. The job replaced it with `cp -f`, and
ended with a message. The [fix for k20](watchers-hear-a-wrong-guess.md) brought this.

**Cause.** The supervisor now opens such files for writing, as an effect that cannot fail. The kernel gave it `ETXTBSY`, which `cp` should have had.

**Fix.** If the file may be executed, the process waits and has the kernel open it.

**Cost.** A round trip for writing to an executable file in `$TMPDIR` whose creation has been confirmed. Linkers remove their output first.

**Test.** `test_a_temporary_program_that_an_outsider_runs_is_replaced_and_not_written` in `tests/system/files/test_file_details.py`.
