# An import filled a file that another user could read

Bug: copy13
Found by: a tester of the operator's tools

**How it showed.** Ann imported a folder of hers in which Bob had a file of mode 600. Her run could not read it, and left an empty unfinished file
that was hers. Root then ran the import, and wrote Bob's bytes into that file. Ann could read them until the file got its owner, and for good if that
run failed, as it did here at a quota.

**Cause.** `is_start_of` in `src/tools/transfer/transfer.cc` continues any unfinished file, whoever owns it and however many names it has. Only hidden
leftovers are checked for that.

**Fix.** An unfinished file is continued only if it belongs to the user or to the source's owner. Any other is put together anew under a hidden name.

**Cost.** None that was measured.

**Test.** `test_roots_import_fills_no_unfinished_file_that_another_user_can_read` in `test_copies_beside_colleagues.py`.
