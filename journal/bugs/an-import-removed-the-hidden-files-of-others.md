# An import removed the hidden files of others

Bug: resrv1
Found by: a tester of the fixes to the servers and the operator's tools

**How it showed.** Two users imported different files into one folder. The second removed the first's unfinished replacement, which then failed.
In a sticky folder the second failed instead. A user's `.ahead-copying-notes` was deleted without `--mirror`. Release 0.3.0 does none of this.

**Cause.** From reading the code: `visit_folder` takes every name that begins with `.ahead-copying-` for a leftover of its own.

**Fix.** A run takes for its own only the hidden names of its own sources in that folder. A mirror, which deletes whatever its source lacks, takes any
of the right length.

**Cost.** A hidden file whose source has gone since stays until a mirror runs, or somebody removes it.

**Test.** `test_two_users_import_different_files_into_one_folder` and `test_an_import_without_mirror_keeps_what_only_the_destination_has`.

**Wrong guesses.** That a folder's rights were set by its path, which a symlink could redirect. They are set by its inode.
