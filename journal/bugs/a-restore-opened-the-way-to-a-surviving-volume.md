# A restore opened the way to a surviving volume

Bug: rescue1
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. After the backup, the folder above a survivor
had got mode 700, and a file had been saved in the survivor. Any user could then read it.

**Cause.** Read in the code: `Restorer::as_wall` knows only the backup's rights, and `mend` in volume_commands.cc gives the survivor the restored
folders without comparing its own copies.

**Fix.** Before it fills a volume, the restore asks the volumes below for their copies of its folders, and makes no folder more open than those. To
compare in `mend` would be too late: naming one volume pins the root, and the servers then overwrite the other volumes' copies of it.

**What is left.** A survivor whose group does not answer within `--patience`, or 5 s if just one volume is restored, is not asked. The restore says so,
and goes on, since the rest of the share must come back without it. Nor is one asked that the table calls half made.

**Cost.** A restore waits once more for each group that is down.

**Test.** `test_a_restore_does_not_open_the_way_to_a_survivor` and `test_each_folder_above_a_young_survivor_stays_closed` in
`test_restores_beside_survivors.py`.
