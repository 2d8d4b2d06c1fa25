# An import put closed files into an open folder, and could destroy an older copy for nothing

Bug: sops5, sops10
Found by: a tester of the administrative commands

**How it showed.** The files of a closed home were imported into an open folder of that name, where anybody could read them: until the end of the run, or for good if its
owner differed (sops5). And `--overwrite` left an empty file in place of an older copy whose source could not be read (sops10).

**Cause.** A folder's attributes were looked at only once it was full, and a source was first read once its old copy had gone.

**Fix.** A folder that was there before gets its source's owner, and loses the rights that its source lacks, before it is filled. If that is not allowed, it is reported and
nothing goes into it. The destination itself still keeps its own. A source is opened before its old copy is removed.

**Cost.** Such a folder of another user's is no longer filled.

**Test.** The last three in `tests/system/copying/test_import_and_export.py`.
