# A job at or below a closed folder was rolled back for ever

Bug: score5
Found by: a tester of the core promises

**How it showed.** `cd top/sub; chmod 600 ..; pwd -P` never ended in a job. Nor did moving a folder there.

**Cause.** Both climb by guessing `..`. The sequencer calls any name wrong in a folder that the user may not search, and `..` was never asked for instead.

**Fix.** In such a folder, or once `..` has failed twice, the job guesses the folder's attributes, which have its parent. `getcwd` takes a name in a folder that can be
neither listed nor searched as the client last knew it, as on the mount, and gives `EACCES` if it knows none.

**Cost.** None elsewhere.

**Test.** `test_a_job_finds_its_way_up_through_a_closed_folder_of_its_own` and the next in `tests/system/files/test_closed_folders.py`.
