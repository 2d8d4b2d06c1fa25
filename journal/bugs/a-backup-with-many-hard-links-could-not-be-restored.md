# A backup with many hard links verified, and could not be restored

Bug: tools1
Found by: a tester of the operator's tools

**How it showed.** With 55 files that had names in 5,600 folders each, every restore failed with "Argument list too long".

**Cause.** The sequencer charges a batch for each folder that holds a name of a file that it changes. The tools guessed 2,000 names for a link, and
none for anything else.

**Fix.** The tools pass the file's inode with each mutation, and its links are counted once for each batch, as the sequencer does. Halving a refused
batch would have needed no counts, but a restore's batch carries the record of its own progress, and must pass whole.
The first try counted only the copying of the row, and the test still failed: each change also searches it.

**Cost.** None measured. Batches of links to files with few names are larger than before.

**Test.** `test_a_backup_that_verifies_is_restored_though_files_have_many_names`.
