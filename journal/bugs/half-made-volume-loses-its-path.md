# A volume that comes back as half made loses its path (open)

Bug: alate3

Found by: a tester of the fixes to the servers

**How it showed.** Group 2 stopped within 0.2 s of the making of a volume on it, and group 1 went back in time. Group 2 put the
volume back in the table, and `volume create` of that path on another group abandoned it. Its store was kept.

**Cause.** Inferred: group 2's copy of the table still had the volume as half made, and such a one gives up its path.

**Fix.** None tried. `volume create` could wait until the volume's group has the finished table.

**Cost.** None.

**Test.** `test_a_volume_whose_group_stopped_just_after_it_was_made_keeps_its_path`, an expected failure.
