# A volume that came back as half made lost its path

Bug: alate3, bserv4, bserv5, bserv9
Found by: a tester of the fixes to the servers

**How it showed.** Group 2 stopped within 0.2 s of the making of a volume on it, and group 1 went back in time. Group 2 put the volume back
in the table, and `volume create` of that path on another group abandoned it. Its store was kept.

**Cause.** Group 2's copy of the table still had the volume as half made, and such a one gives up its path. The same happened if group 1's
old disk had it as half made, even if group 2 knew better.

**Fix.** Before `volume create` gives a half-made volume's path to another, it looks whether that volume has files, and if so gives it its
name again. If the volume has come back from a lost time and its group is down, the command fails. A group's word that a volume was finished
is kept. Waiting at the end of `volume create` would not have been enough, since users can write as soon as the name exists.

At first such a volume was put back as finished. One that had only been begun then counted as lost, and stopped every backup (bserv4).

`volume create` also ends by giving the finished table to the volume's group, so that a restore finds it finished (bserv5, bserv9).
If that group was cut off just then, the restore says that the volume is half made, and `volume create` gives it its name.

**Cost.** `volume create` waits 5 s longer for a half-made volume whose group is down.

**Test.** `test_a_volume_whose_group_stopped_just_after_it_was_made_keeps_its_path` and the two after it, in `test_volume_tables_after_an_old_disk.py`.
