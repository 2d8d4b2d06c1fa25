# A move mixed two histories of a volume

Bug: sops14
Found by: a tester of the operator's tools

**How it showed.** A volume's disk died during a move, and the volume was restored where it was. The move then finished, and the good store
was deleted. Files that had been saved since were gone, and `fsck` found damage.

**Cause.** The new group asked for the entries after its copy's position. The restored volume reached that position again with other
entries.

**Fix.** The question names the term of the copy's last entry too. A server that does not have that entry in its own history refuses, and
the store is copied again.

**Cost.** An added field in `GetEntries`. Between servers of which one is of an older release nothing is checked.

**Test.** `test_a_move_does_not_go_on_from_a_copy_of_another_history` in `test_restores_of_volumes.py`.
