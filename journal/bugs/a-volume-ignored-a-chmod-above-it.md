# A volume ignored a chmod above it after a single server had gone back

Bug: historyb4
Found by: a tester of the first fixes

**How it showed.** A single server came back with an older disk. `chmod 700` on a folder above another group's volume then
succeeded, and other users still read that volume's files by number.

**Cause.** Such changes are numbered, and a volume ignores numbers that it has had. The counter had gone back with the disk.

**Fix.** A change's number is at least the sequencer's epoch, which for a single server is the time of its start.

**Cost.** None. A lost change stays in the volume's copy of the folder until the next change of that folder.

**Test.** `test_a_folder_above_a_volume_can_be_closed_after_a_single_server_has_gone_back` in `test_bootstrap_after_lost_disks.py`.
