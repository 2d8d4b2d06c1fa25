# A write overtook a copy that the redo log had no room for

**Fixed.** Found by: a reading of the redo log's way with a full disk. The second case turned up while mending the first.

**How it showed.** A job copies bytes of the share to its guarded `$TMPDIR` and overwrites the original. The log's write fails, the overwrite is saved, and the job is killed. Both copies are gone.

**Cause.** When the log fails, the batch's changes that overtake one to `$TMPDIR` are rolled back. Two kinds were missed, and sent without a frame:

- A change with no checkpoint, as a very large process's write is.
- A write that was merged into an earlier one, whose record lies *before* the copy's.

**Fix.** Every change of the batch that has a checkpoint goes back, wherever it lies. One that has none closes the open batch first, if that holds a change to `$TMPDIR` in its own causal past.
Its batch is still sent at once while the log works, and can be held back when it does not.

| Option | Outcome |
|---|---|
| A barrier before each such write | Not built. A simulator that writes a scratch file and a trace in turn would pay a round trip for each |
| End the job | Not built. It loses nothing, but that job works on local disk |
| Reserve the log's room at each call | Not built. Frames are written again after a rollback, and btrfs can refuse a write to allocated blocks |
| A batch boundary | Chosen |

**Cost.** COST

**Test.** `test_no_write_overtakes_a_copy_that_the_redo_log_had_no_room_for`. Both cases lost the bytes before.
