# A restore refilled and opened an empty survivor

Bug: rescue2
Found by: a tester of the operator's tools

**How it showed.** Group 1 lost its disk, group 2 survived, and the share was restored from a backup. A survivor had been emptied and given mode 700.
Its files came back under mode 755, and the restore exited with 0.

**Cause.** Read in the code: `ShareRestore::run` asks `has_survived` only after `fill` has given ENOTEMPTY.

**Fix.** The restore asks whether a volume has survived before it tries to fill it. A root that was lost is no survivor.

**Cost.** One more pass over the backup's tree for each volume. It was not measured.

**Test.** `test_a_survivor_that_has_been_emptied_and_closed_is_kept_as_it_is`.
