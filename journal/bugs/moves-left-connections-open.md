# Each move of a volume left connections open for good

Bug: aserv3
Found by: a tester of the fixes to the servers

**How it showed.** Between two single servers, the root volume's sequencer had three more descriptors open after each move. Half of
them came with the fix for tops9, which asks each volume for its ghosts.

**Cause.** A volume's address names its generation. Links between servers were kept by address, and never closed.

**Fix.** The mover goes when no volume is moving, and whoever asks about ghosts makes its links afresh after a move.

**Cost.** After a move, one new connection to each server of each volume that has ghosts to compare.

**Test.** `test_moves_of_a_volume_leave_no_descriptors_open` in `tests/system/cluster/test_server_descriptors.py`.
