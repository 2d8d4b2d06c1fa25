# A copy showed what was written after its folder had been closed

Bug: copy5
Found by: a tester of the operator's tools

**How it showed.** During an import or export, a user of the source ran `chmod 700 work`, and then wrote `work/notes/plan`. The copy had that file
below folders of mode 755, so anybody could read what nobody else ever could in the source. The run exited with 1 ("its attributes differ"), and left
it so until the next one.

**Cause.** A folder's copy gets the rights that were listed with its parent, and the names that were listed later (`src/tools/transfer/transfer.cc`).
`LocalTree::open_to_read` checks only the very folder that it lists, and `ShareTree::list` checks nothing. Clones had the same fault for files
(rights10).

**Fix.** After something has been read, and before its copy is opened, each folder of the source above it is looked at again. If one lets in fewer
people than was listed, or has moved, the copies below it stay unfinished and closed. Looking only at the end would not do where the destination's
folders were there before, since a file in those is open as soon as it is finished.

**Cost.** An export takes a round trip more at its end, and one for each 32 MiB that goes into existing folders.

**Test.** `test_a_copy_does_not_show_what_was_written_after_its_folder_was_closed` in `test_copies_beside_colleagues.py`.
