# A weekly rotation kept every full backup

Bug: tools8
Found by: a tester of the operator's tools

**How it showed.** After five weeks the folder held five full backups.

**Cause.** A backup of under half its predecessor's size keeps that for good, with all that it builds on. But the size of an incremental one says only
how busy its day was.

**Fix.** Unless both are full, the rule compares the names and bytes that the two chains show. It now also notices an `rm -rf` between two incremental
backups, which the sizes could miss. An old one that cannot be checked is kept.

**Cost.** Replacing an incremental backup reads the old chain's tree once. The time was not measured.

**Test.** `test_a_weekly_rotation_needs_room_for_two_full_backups`, and the test after it.
