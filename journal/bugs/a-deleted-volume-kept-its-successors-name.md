# A deleted volume kept its successor's name

Bug: tools14
Found by: a tester of the operator's tools

**How it showed.** A volume was deleted and made again on group 2, and group 1 went back to an older disk. The name led to the sealed old volume. `volume create` gave `EBUSY`, and `volume delete` offered to destroy the new one.

**Cause.** Both took the path for the table's volume of that path, and neither asked where it led.

**Fix.** They ask first (`settle_path`). A deleted volume loses the name, under a guess that it still has it. One that is back with its files becomes `PATH.found-NUMBER`. A lost renaming had the same effect, and is made again.
`volume delete` then stops, and never goes on to the successor.

**Cost.** A listing in each of the two commands.

**Test.** `test_the_successor_of_a_deleted_volume_gets_its_name_back_after_group_1_has_gone_back`, `test_a_volume_that_is_back_at_the_path_of_its_successor_makes_way_and_keeps_its_files` and
`test_the_name_of_a_deleted_volume_can_be_deleted_again`.
