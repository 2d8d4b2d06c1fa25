# A volume that was back from deletion was in no backup

Bug: tools16
Found by: a tester of the operator's tools

**How it showed.** A volume was deleted by mistake, and group 1's older disk was put back. Users worked in it again, but `backup`, `fsck` and `volume list` left it out, and exited with 0.

**Cause.** One fact had two owners. Users go by the name in the volume above, which had gone back. The commands went by the table, which group 2 had given back as it was after the deletion.

**Fix.** The name decides. The commands list the folder from which each volume was deleted, and count one that has a name there and is not sealed. Those that change a volume, and `group drain` and
`group remove`, first put it back in the table and pin its folders again. Its path is worked out from the folders, since the table's may be of the lost time.
What remains: until one of those has run, a `chmod` of a folder above does not reach the volume's ghosts. `volume list` says what to run.

**Cost.** A listing for each deleted volume, in those commands. `group drain` and `group remove` need the groups above the deleted volumes of theirs.

**Test.** `test_a_deleted_volume_that_an_older_disk_brings_back_is_in_the_backups`, and the test after it.

**Not built.** The servers could mend the table themselves, but a deposed sequencer's old listing would then undo a true deletion. Closing the volume to users would take away the obvious way to undo a mistake.
