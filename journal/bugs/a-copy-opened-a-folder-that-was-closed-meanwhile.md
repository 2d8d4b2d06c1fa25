# A copy opened a folder that was closed meanwhile

Bug: copy4
Found by: a tester of the operator's tools

**How it showed.** During an import or export without `--overwrite`, the owner of an existing folder of the destination ran `chmod 700` on it, and put
a file there. At the end of the run it was 755 again. The import said "Verified" and exited with 0. An export does so to every existing folder, even
one of which it has just said "it was changed or replaced meanwhile". An import does so to those whose mode or owner differed from the source's.

**Cause.** Folders get their attributes at the very end, and `lets_more_people_in` then judges by the mode that was listed at the start
(`unfinished_folders_` in `src/tools/transfer/transfer.cc`). `LocalTree::set_attributes` always calls `chown` and `chmod`.

**Fix.** Owner and mode are set only if they differed. Without `--overwrite`, an existing entry must also still have the rights that were listed: a
folder is looked at again just before, and a file's change on the share is conditional on its access version.

**Cost.** A round trip for each existing folder whose rights an import changes.

**Test.** `test_a_folder_that_is_closed_during_a_copy_into_it_stays_closed` in `test_copies_beside_colleagues.py`.
