# One failed chmod froze all folders above volumes

Bug: core8
Found by: a tester of the core

**How it showed.** After a `chmod` above a volume that was down had failed, any other folder above a volume gave `EBUSY` for the whole outage.

**Cause.** A volume has one `WallChange` at a time, and one that was given up stayed until every volume below had heard so.

**Fix.** A change that was never made ends after one try at telling them, and one that was made after 20 s, when its author has stopped asking. The
comparison of ghosts, each second, mends a volume that has missed it.

**Cost.** Such a volume keeps its loosened copy for about a second after it is back.

**Test.** `test_a_folder_above_healthy_volumes_can_be_closed_while_another_group_is_down` in `tests/system/volumes/test_work_beside_a_group_down.py`.

**Elsewhere.** Each volume of a silent group cost that thread a second. A group is now waited for once in each try.
