# A volume within another survivor could not be used after the root volume was lost

Bug: sops8
Found by: a tester of the operator's tools

**How it showed.** Group 1 was lost and restored. `projects` on group 2 worked, but every client got `EIO` in the volume `projects/chip`,
and no command mended it.

**Cause.** A new root volume has a new id and secret, which a survivor gets when it is mended. This one seemed to need no mending: it had
its name, and the folders above it were volumes' roots, whose numbers never change. A whole restore also mended no survivor that was younger
than the backup, unless it had passed one over.

**Fix.** A volume is mended if its share's id differs. `volume create` looks at every volume below the one that it is given, and every
restore at the survivors.
That includes one that has its name, but is half made in the table that came back.

**Cost.** `volume create` of an existing volume waits for those below it.

**Test.** `test_a_volume_within_another_survivor_works_after_the_root_volume_was_lost` in `test_restores_of_volumes.py`.
