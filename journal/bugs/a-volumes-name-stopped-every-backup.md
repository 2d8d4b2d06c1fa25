# A volume's name stopped every backup

Bug: copy7
Found by: a tester of the operator's tools

**How it showed.** `ahead volume create DIR 'projects/(abandoned)'` succeeded. Every backup then failed with "the backup lacks names of 1 folder",
which blames the server.

**Cause.** The table marks a path that was given up by adding `/(abandoned)` (`kAbandoned` in `src/wire/protocol/volumes.h`), so `add_last_piece`
leaves the volume's parent out of `parents_of_volumes`.

**Fix.** `volume create` and `volume rename` refuse that name.

**Cost.** None that was measured.

**Test.** `test_no_name_of_a_volume_stops_the_backups` in `test_corners_of_backups_and_copies.py`.
