# A colleague's `chmod` ended a mapper's job

Bug: keep5
Found by: a tester of databases, mappings and commands that remove their source

**How it showed.** A process had its own file mapped for writing, and a colleague's for reading. The colleague gave theirs mode 600. The next `echo >/dev/null`
by another process ended the whole job with 125, "cannot save what was stored in a mapped file". The mapper's `flock` of its own file gave `EACCES`. Release
0.3.0 passes the test.

**Cause.** From reading: `save_stores_before()` and `save_real_mappings()` (`run/runtime/mm/mappings.cc`) open every file that the process has mapped again,
also those that it cannot have stored to. Only `ENOENT` and `ESTALE` are excused.

**Fix.** The job notes which files it has ever had mapped for writing. It saves only those before a removal, and takes `EACCES` for nothing to refresh
in the others.

**Test.** `test_a_job_goes_on_when_a_colleague_closes_a_file_that_it_has_mapped_for_reading`.

**Wrong guesses.** I expected closing the file's folder to do the same. It did not.
