# Outsiders could reach files that counted as private

Bug: local9
Found by: the review that listed the bugs

**How it showed.** A job moved a file into `$TMPDIR` and locked it, although an outsider held its lock. The same went for a
file in a folder that was moved in, and for one with a second name in a folder that was moved out.

**Cause.** Only a file that had a name on each side, by a call on that very file, stayed exposed.

**Fix.** A file that is moved in stays exposed. A folder that is moved in, or moved out after the job has made a hard link in
its own folders, ends their privacy.

**Cost.** Such a job pays for `$TMPDIR` as for any local folder until it ends.

**Test.** `test_an_outsiders_lock_holds_on_a_file_that_is_in_the_jobs_own_folder_too` in
`tests/system/local_disk/test_outsiders_view.py`.
