# Three answers about folders had no guess

Bug: vfs8
Found by: a tester of a job's files

**How it showed.** With a stale cache, `folder/.` was found though the folder had been closed. A listing gave the old parent as `..`, and listed a
removed folder.

**Cause.** The right to search a folder is covered by the guess of a name in it, and `.` has none. A listing guessed only the names.

**Fix.** A last `.` guesses the folder's access. A listing guesses that and its parent too.

**Cost.** Up to two more guesses for a listing.

**Test.** `test_what_a_job_says_of_a_folder_is_guessed`.
