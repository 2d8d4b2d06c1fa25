# A test of volume moves failed now and then

Bug: lead12
Found by: CI

**How it showed.** `test_a_move_rolls_nobody_back` counted two processes that went back, once in several runs of the whole suite.

**Cause.** The test was wrong. It ended its job by making a local file that the job was looking for. If the job had just found that file absent,
with a change of its own still unsaved, it was rightly rolled back. With no move at all, `--explain` blamed the stop file in 19 of 20 runs at round trips of
30 and 80 ms. With the move and no stop file, none of 60 runs rolled back. CI's own run kept no cause, so that it was this one is inferred.

**Fix.** The job makes the stop file itself, when it is told to on its standard input. The loop, the move and the demand for no rollback are the same, and a failure now prints its cause.
That way of stopping rolled back nobody in 360 runs, at 2, 30 and 80 ms.

**Cost.** None.

**Test.** The same, in `tests/system/volumes/test_volume_moves.py`.
