# A restore opened the way to a surviving volume

Bug: rescue1
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. After the backup, the folder above a survivor
had got mode 700, and a file had been saved in the survivor. Any user could then read it.

**Cause.** Read in the code: `Restorer::as_wall` knows only the backup's rights, and `mend` in volume_commands.cc gives the survivor the restored
folders without comparing its own copies.

**Fix.** None yet: it is open.

**Test.** `test_a_restore_does_not_open_the_way_to_a_survivor` in `test_restores_beside_survivors.py`.
