# getcwd failed below a folder that cannot be listed

Bug: f7
Found by: the review that listed the bugs

**How it showed.** After `cd link` or `fchdir`, getcwd gave EACCES below a folder of mode 711, and ENOENT in a snapshot.

**Cause.** It looked for each folder's name in a listing of its parent, which needs the right to read, and hides `.snapshot`.

**Fix.** A walk notes the name of each folder that it finds in a parent which the user may not list. getcwd tries that name,
`.snapshot` and the names of the path that it last knew, and checks each with an ordinary look-up. A rename into such a parent is noted too. At first
the notes were a cache of 256, and the error came back after hundreds of such folders. Now they last as long as the job, up to 64 MiB.

**Cost.** Paths that end in such a parent are walked anew each time.

**Test.** `test_getcwd_works_after_entering_a_folder_by_a_link` in `tests/system/files/test_job_paths.py`, and the next two.
