# A resumed import replaced a file that had been saved meanwhile

Bug: copy2
Found by: a tester of the operator's tools

**How it showed.** An import was killed and left an unfinished file, and its source then changed. During the second run, which had no `--overwrite`,
somebody renamed a file of their own onto the unfinished one. The import replaced that file, said "Verified" and exited with 0. The window is the time
that the group of folders takes to fill.

**Cause.** `may_replace` in `src/tools/transfer/transfer.cc` judges the unfinished file when its folder is listed. `finish` later renames the hidden
copy onto the name, and neither `ShareTree::rename` nor `LocalTree::rename` asks whether that still leads to the inode that was judged. Release 0.3.0
removed the unfinished file at once, so this came with the fix of tools12.

**Fix.** The rename that replaces an unfinished file is conditional on that name still leading to it. On local disk it looks just before, which leaves
the time between two calls. An exchange would close that, but NFS has none. The same mistake let two imports write into one new file: each write now
states that the file is as unfinished as it was, so nothing goes into one that another run has finished.

**Cost.** None that was measured.

**Test.** `test_a_resumed_import_keeps_a_file_that_was_saved_in_place_of_its_unfinished_one` in `test_copies_beside_colleagues.py`.
