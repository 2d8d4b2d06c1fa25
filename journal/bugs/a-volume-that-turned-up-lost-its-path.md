# A volume that turned up lost its path to a new one

Bug: alate2
Found by: a tester of the fix for tops11

**How it showed.** Group 1 had gone back in time. `volume create board` ran just as group 2 put the lost `/board` back in the table. It made
an empty volume, and the old one could no longer be reached.

**Cause.** The command looked for the path once, and took an entry that came later for a half-made one, which it abandoned. By reading, a single
server also allowed new volumes once it had heard every group, a moment before what they had said was in the root volume's row.

**Fix.** The command starts again if the path has become a volume's. A new volume waits until the row is as new as the server's table.

**Cost.** None. Still open: if group 2 had not yet heard that the volume was finished (up to 0.2 s), it puts it back as half made, and
`volume create` on another group abandons it. Its store is kept. The tests wait until both groups have the same table.

**Test.** `test_a_volume_that_turns_up_while_its_path_is_being_made_again_keeps_it`.
