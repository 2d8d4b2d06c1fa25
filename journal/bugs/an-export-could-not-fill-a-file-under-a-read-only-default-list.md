# An export could not fill a file under a read-only default list

Bug: keeper1
Found by: a tester of the operator's tools

**How it showed.** A folder of releases had the default list `u::rx,g::rx,o::rx`, so that its files are read-only from birth. A user's first export gave
the copy that list. Once the folder had a new file, each later export failed with "Permission denied" and left an empty file, though `cp -a` worked.
Root's export of a FIFO with an access list failed there too, with "it was changed or replaced meanwhile". An import into a new folder below such a
list ended with 0, and left that folder with mode 1500.

**Cause.** Read in the code: `LocalTree::create` in `src/tools/transfer/local_tree.cc` and `make_destination` in `src/tools/admin/transfer_commands.cc`
ask for the mode of an unfinished entry, and the default list takes rights from its owner. So `is_unfinished` does not know it, and
`open_for_writing`, which opens it anew, is refused.

**Fix.** `restore_unfinished_mode` gives a new entry's owner back what the list took, in both places.

**Cost.** One `fstat` for each entry that an export makes.

**Test.** `test_a_user_exports_a_new_file_to_a_folder_whose_default_list_denies_its_owner` in `test_copies_over_older_copies.py`.
