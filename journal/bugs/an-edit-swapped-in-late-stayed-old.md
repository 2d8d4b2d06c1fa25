# An edit that was swapped in late stayed older than its object

Bug: vfs6
Found by: a tester of file calls

**How it showed.** A job published a header by renaming its folder, or by a symlink, while a colleague built from the old one. `make` never
built again.

**Cause.** The sequencer restamped only the inode that was renamed.

**Fix.** [The job carries times along](a-late-rename-hid-an-edit.md) for the files that it has put below that folder, or that the symlink
leads to.

**Tried and rejected.** On paper: restamping the batch's earlier changes is not enough, since the commands of a script fall into several
batches.

**Remains.** Only the last 256 files are carried, and none whose time was seen, or that was in the folder before and is edited in place.
Those are as in a run that stalled before the rename.

**Cost.** A small mutation for each such file.

**Test.** `test_an_edit_that_is_swapped_in_late_is_newer_than_what_was_built_meanwhile`.
