# An overwritten copy lost its own extended attributes

Bug: keeper2
Found by: a tester of the operator's tools

**How it showed.** A copy had an attribute that its source lacked. The source's bytes changed, and `ahead import --overwrite` ended with 0 and no
message, but the attribute was gone. So it was after an export. The manual says that only `--mirror` deletes such an attribute, and it does stay if
the bytes are the same.

**Cause.** Read in the code: a replacement is a new file, and `Pass::finish` in `src/tools/transfer/transfer.cc` lays the source's attributes over
that one's, which are none. Nothing reads those of `Making::old`.

**Fix.** Without `--mirror`, the replacement is given the old file's attributes before it takes the name, and the source's are laid over those. A name that
becomes a hard link of another copy has that copy's attributes, since they belong to the inode.

**Cost.** A file with attributes that the user cannot read is reported, and not replaced.

**Test.** `test_overwriting_a_file_keeps_the_attributes_that_only_its_copy_has` in `test_copies_over_older_copies.py`.
