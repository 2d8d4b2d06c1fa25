# An import replaced files in a folder that had left its destination

Bug: copy1
Found by: a tester of the operator's tools

**How it showed.** While `ahead import --overwrite` or `--mirror` was busy with a large file, a colleague moved a folder out of the destination,
edited a file in it, and synced that. The import then replaced the edit with the filer's version, in the folder's new place. It exited with 1, but
said only that the source's folder had no copy. The window lasts from the listing of the folder's parent until all below it has been copied, so it can
be hours.

**Cause.** The share is listed and changed by inode number (`ShareTree::list`, `create` and `rename` in `src/tools/transfer/share_tree.cc`), and no
batch guesses that the folder is still where it was found. `Surplus::look_again` guards only the deleting.

**Fix.** Each folder remembers the names by which it was found, back to its volume's root. Every batch of an import states those as guesses, so the
sequencer refuses a change in a folder that has been moved, and the run ends with a message. That covers times and modes too. An export goes by paths
already.

**Cost.** One guess for each folder that a batch touches, and for those above it.

**Test.** `test_an_import_replaces_nothing_in_a_folder_that_has_left_its_destination` in `test_copies_beside_colleagues.py`.

**Wrong guesses.** I first expected a killed import's last batch to land on a later save after a cut link. It does not: the daemon gives it an expiry
and `alive_at`.
