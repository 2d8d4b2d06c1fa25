# The number of a collected inode could be used again

Bug: s10
Found by: the review that listed the bugs

**How it showed.** A user made a folder with the number of one of hers that had been removed. That reopened a closed
folder in a snapshot. Done with a file, it made a colleague read the old file's bytes under the new name.

**Cause.** A creation was refused only if an inode with that number existed now. Caches and snapshots know an inode by
its number alone.

**Fix.** Collecting an inode sets its bit in a row that covers 4,096 numbers, and a creation looks there. A mark of the
highest number would not do, since the jobs of one client share a range and save in any order. For inodes that were
collected before the upgrade, the record that a snapshot keeps of them is looked at too; nothing else is known of those.

**Cost.** A new table, `U`, from version 8: about 20 bytes for good for each job whose files have been removed. A
creation takes one more look-up, and two in a volume with snapshots.

**Test.** The two `UsingANumberAgain` cases in `tests/hostile`, and `tests/unit/server/numbers_test.cc`. The intruder's fuzzer no
longer avoids the case.

The first reproduction also assumed that Eve had not been sent the file while its folder was open to her. The change stream does
send it, which breaks no promise, so that test failed at its precondition with and without the fix. In its replacement she
unsubscribes first, and 6784f15 fails at the last assertion. A second reader confirmed both.
