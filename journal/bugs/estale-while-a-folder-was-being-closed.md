# A call by path gave `ESTALE` while a folder above was being closed

Bug: score4
Found by: a tester of the core promises

**How it showed.** While a colleague closed a folder, a job's `stat`, `open`, `mkdir` and `rmdir` below it failed with `ESTALE`, and so did the last two on the mount. A local
disk gives the file or `EACCES`.

**Cause.** The servers say `ESTALE` of whatever is out of reach. If the names on the way had been confirmed by then, no wrong guess sent the call back to its start.

**Fix.** A job starts such a call over, and asks for each name. The mount goes back along the path when a change of names is refused so, as it did for a look-up.

**Cost.** Round trips, in that case only.

**Test.** `test_a_folder_that_is_being_closed_gives_eacces_or_the_file` in `tests/system/files/test_closed_folders.py`.
