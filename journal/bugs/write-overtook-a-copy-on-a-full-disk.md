# A write overtook a copy that the redo log had no room for

**Fixed.** Found by: a reading of the redo log's way with a full disk. The second case turned up while mending the first.

**How it showed.** A job copies bytes of the share to its guarded `$TMPDIR` and overwrites the original. The log's write fails, the overwrite is saved, and the job is killed. Both copies are gone.

**Cause.** When the log fails, the batch's changes that overtake one to `$TMPDIR` are rolled back. Two kinds were missed, and sent without a frame:

- A change with no checkpoint, as a very large process's write is.
- A write that was merged into an earlier one, whose record lies *before* the copy's.

**Fix.** A change notes the last change to `$TMPDIR` in its causal past, also when a write is merged into it, and goes back by that. On a disk with no room for two whole journals, one that has no checkpoint
first closes the batch that holds that change. Its own batch is still sent at once while the log works, and can be held back when it does not. If the log fails on a disk that had that room half a second earlier, the job ends, and nothing is sent.

| Option | Outcome |
|---|---|
| A barrier before each such write | Not built. A simulator that writes a scratch file and a trace in turn would pay a round trip for each |
| Always end the job | Not built. It loses nothing, but on a small disk that job works without us |
| Reserve the log's room at each call | Not built. Frames are written again after a rollback, and btrfs can refuse a write to allocated blocks |
| Always a batch boundary | Built first. 20,000 pairs of small writes by a process of 600 MB took 15,600 batches for 26, and 7.7 to 11 s for 0.7, on a busy machine |
| A boundary where room is short | Chosen. That cost remains on such a disk |

**Test.** `test_no_write_overtakes_a_copy_that_the_redo_log_had_no_room_for`. Both cases lost the bytes before.

**A hang beside it.** If the log failed and the job's very first batch was then sent again, that waited for the release of the journal's first boundary, which never comes.
The script of `test_a_job_goes_on_when_its_redo_log_has_no_room` hung in each of four series of up to 40 runs under `--chaos`.
