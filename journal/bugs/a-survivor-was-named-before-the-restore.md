# A lost volume could not be restored, since one below it had been given its name too soon

Bug: aserv2
Found by: a tester of the fixes to the servers

**How it showed.** A group was lost that held the root volume and `/teams/projects`. The volume `/teams/projects/chip` had
survived on another. Every `restore` of `/teams/projects` then said that it was not empty. The fix for tops8 brought this.

**Cause.** A restore mended the volumes below a lost one as soon as that had its new root, and so before it was filled.

**Fix.** A restore mends the volumes below at its end only. A whole one does so if it has passed over any, as it does those that have survived.

**Cost.** None.

**Test.** `test_two_lost_volumes_are_restored_above_those_that_have_survived` in `tests/system/volumes/test_replicas_of_ancestor_directories.py`.
