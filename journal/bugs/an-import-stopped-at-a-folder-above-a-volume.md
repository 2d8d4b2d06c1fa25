# An import stopped at a folder above a volume

Bug: tools3
Found by: a tester of the operator's tools

**How it showed.** If such a folder's mode, owner or xattrs differed on the filer, every import ended with "Level 2 not synchronized".

**Cause.** The volumes below must agree to such a change, which only the mount arranges. The import sent it in an ordinary batch.

**Fix.** These changes go through the mount, as access lists did, for any finished folder that was there before, and for an unfinished one below which
a listing has shown a volume. Through the mount, owner and mode are two calls, so the mode is first narrowed to what both allow. Export had the same
moment of wider rights, and shares the function. What remains: a volume that is made between two runs, below an unfinished folder and inside a part
that is excluded, still gives the refusal.

**Cost.** Up to four round trips for each existing folder whose rights differ.

**Test.** `test_an_import_copies_a_folder_that_has_a_volume_below_it`.
