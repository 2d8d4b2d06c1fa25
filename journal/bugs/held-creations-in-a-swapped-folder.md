# Held creations landed in a folder that had been swapped away

Bug: f16
Found by: the review that listed the bugs

**How it showed.** After an outsider had moved a spool folder away and found it empty, all of a job's held files appeared in it.

**Cause.** A creation is made through a descriptor of its folder, and the look that was repeated for its path said only ENOENT,
which was as true of the new folder.

**Fix.** A held creation, link or rename to a new name also logs a look at its folder's identity.

**Cost.** One more look for each such change outside the job's own folders.

**Test.** `test_held_creations_do_not_go_into_a_folder_that_their_path_no_longer_leads_to` in `tests/system/files/test_job_paths.py`.
