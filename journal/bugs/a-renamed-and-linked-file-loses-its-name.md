# An open file loses its name after a rename and a link

Bug: load3
Found by: a tester of the fixes to jobs

**How it showed.** After `exec 3>draft; mv draft result; ln result copy`, `/proc/self/fd/3` names `.ahead-inodes/NUMBER`. So it does with the link in another folder, which was right before.

**Cause.** By the code: `note_renaming` in `vfs/file_names.cc` notes nothing for a file with one link, and `NameSearch::run` lists the folder only if it still has one.

**Fix.** A file that had one link when it was opened is looked for in its folder's listing however many it has now, so a real name is given again.
With both links in that folder it may still be the other one. Noting every rename would be exact, but would fill the bounded table that `getcwd` relies on.

**Test.** `test_an_open_file_keeps_its_name_after_a_rename_and_a_link_elsewhere`.
