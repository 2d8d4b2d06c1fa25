# Making a volume in a snapshot stopped the server

Bug: tops2
Found by: a tester of the operator's tools

**How it showed.** `ahead volume create DIR .snapshot/monday/d/new` failed an assertion in the sequencer, and used up a volume's number.

**Cause.** Pinning the folders above it changed a snapshot's row.

**Fix.** The command refuses such a path before it changes the table, and the sequencer refuses to pin such a folder.

**Cost.** None.

**Test.** `test_a_volume_among_the_snapshots_is_refused_and_stops_no_server` in `test_volumes.py`.
