# An exchange made an outsider's file private

Bug: alocal3
Found by: a tester of the fix for local9

**How it showed.** A job swapped a file in `$TMPDIR` with one outside by `RENAME_EXCHANGE`, and then locked it, although an outsider held its lock.

**Cause.** [Only a rename's first name](outsiders-reached-private-files.md) was taken to come in.

**Fix.** In an exchange, either may.

**Cost.** As for a move.

**Test.** The `exchanged` cases of `test_an_outsiders_lock_holds_on_a_file_that_is_in_the_jobs_own_folder_too` in
`tests/system/local_disk/test_outsiders_view.py`.
