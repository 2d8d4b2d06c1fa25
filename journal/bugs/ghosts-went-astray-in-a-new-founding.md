# A new founding left a volume's ghosts wrong for good

Bug: tops9, vserv3
Found by: a tester of the operator's tools

**How it showed.** A group was founded again from a disk that had missed a `chmod` of a folder above a volume. Every user but
root then got `ESTALE` in that volume. The other way round, a folder that was closed would have stayed open below.

**Cause.** Ghosts were written only during a change of their folder. Nothing compared them with it afterwards.

**Fix.** Each second the folder's sequencer asks for each ghost. If one differs, it repeats the last step of a change, with a
number above the ghost's. That mends any cause, a restored volume too. For that second or so after the volume is back, the ghost
is still wrong, and for longer if the volume above is down.

So a later group that knows that it may have gone back, since it has been founded again or its single server's files are copies, now waits for the groups that
hold folders above its volumes, as it does for the first. One server's answer ends that, even if the volume above is not served (vserv3). To wait for that volume
would stop two groups for good whose volumes nest both ways.

The second stays open, and so does a single server whose whole device is rolled back. That cannot tell that its disk is an old one, so after every start its volumes
would have to wait for all those above them, and a later group could no longer restart without the first. To close the second, users would have to be kept out until each
ghost had been compared. We did not build that: a volume whose folders above are lost, or are on an older release, would never open.

**Cost.** That wait, which the operator can end. One small request between servers each second, for each folder above each volume. Two messages are new in version 8:
`AskGhost` and `SettleAgain`.

**Test.** `test_a_volume_goes_by_the_true_mode_of_the_folder_above_after_a_new_founding` in `tests/system/volumes/test_replicas_of_ancestor_directories.py`.
`test_a_volume_that_has_lost_the_closing_of_a_folder_above_stays_closed` shows the wait, and its case `rolled back` is the expected failure.
