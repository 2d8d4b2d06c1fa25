# getcwd failed below a folder that cannot be listed

Bug: f7

**How it showed.** After `cd link` or `fchdir`, getcwd gave EACCES below a folder of mode 711, and ENOENT in a snapshot.

**Cause.** It looked for each folder's name in a listing of its parent, which needs the right to read, and hides `.snapshot`.

**Fix.** A walk notes the name of each folder that it finds in a parent which the user may not list. getcwd tries that name,
`.snapshot` and the names of the path that it last knew, and checks each with an ordinary look-up. The notes are a cache of 256,
so a job that walks through hundreds of such folders between the two calls can still get the error.

**Cost.** Paths that end in such a parent are walked anew each time.

**Test.** `test_getcwd_works_after_entering_a_folder_by_a_link` in `tests/system/test_job_paths.py`. The next test shows
what is left, and is an expected failure.
