# A resumed restore left a volume empty, and succeeded

Bug: sops1, sops15 (b), cserv4, cserv5, vserv2
Found by: a tester of the operator's tools

**How it showed.** A disk of the new cluster was lost after a restore had begun its volume. The restore was run again, and exited with 0.
The volume was empty.

**Cause.** A volume counted as done if it had begun and had no folder of progress. The new root of a lost volume has none.

**Fix.** A volume whose root has never been changed is not done, since a restore changes it first of all.
Nor is one whose root is still closed, when the backup's is not: the operator has then removed its folder of progress by hand. If the backup's
is closed too, that cannot be told, and it counts as done. So does a closed root that has the backup's time, and for any other that is not empty
the restore asks the operator to open it or empty it (cserv5).

If the lost volume was given up with `--empty`, and its new root had changed since, as by the name of a volume in it, it still counted as done (cserv4).
So whatever gives a lost volume a new root first notes that in the folder of an unfinished restore. The restore then treats it as one that it has not
come to: it fills it if it is empty, and otherwise fails and says so. If a volume's name keeps it from being emptied, its files come back with `--path`.
A restore of that volume from any backup removes the note. At first only one from the same backup did, and the first restore could then never end (vserv2).

**Cost.** A listing of the share's root, when a lost volume gets a new one.

**Test.** `test_a_resumed_restore_fills_a_volume_that_has_been_lost_since_it_began` and
`test_a_volume_whose_record_of_progress_was_removed_is_not_taken_for_done` in `test_restores_of_volumes.py`, and the two there on a volume
that was given up.
