# A new founding left a volume's ghosts wrong for good

Bug: tops9
Found by: a tester of the operator's tools

**How it showed.** A group was founded again from a disk that had missed a `chmod` of a folder above a volume. Every user but
root then got `ESTALE` in that volume. The other way round, a folder that was closed would have stayed open below.

**Cause.** Ghosts were written only during a change of their folder. Nothing compared them with it afterwards.

**Fix.** Each second the folder's sequencer asks for each ghost. If one differs, it repeats the last step of a change, with a
number above the ghost's. That mends any cause, a restored volume too. For that second or so after the volume is back, the ghost
is still wrong.

**Cost.** One small request between servers each second, for each folder above each volume. Two messages are new in version 8:
`AskGhost` and `SettleAgain`.

**Test.** `test_a_volume_goes_by_the_true_mode_of_the_folder_above_after_a_new_founding` in `tests/system/test_ghosts.py`.
