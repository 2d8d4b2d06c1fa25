# What an outsider does to the job itself is not ordered with the job's changes

Bug: order8. **Open.**
Found by: a reading of the fix for outputb4, which tried thirty ways to look

**How it showed.** A job raises a flag on the share, and then lists its `$TMPDIR`, or asks for its pending signals or its priority. An outsider puts a file
there, or sends a signal, or renices it, and then finds no flag. The job has missed that too.

**Cause.** The job's `$TMPDIR` and its processes count as its own, so looks at them are neither logged nor waited for.

**Fix.** None was tried. For `$TMPDIR`, looks could be logged as elsewhere, but a repeat must then tell the job's own later changes from an outsider's.
For a signal, every instruction is a look: a process that goes on has not been signalled. So a signal would have to roll its target back to before its
unconfirmed changes.

**Cost.** None.

**Test.** `test_a_look_at_what_an_outsider_has_done_to_the_job_...` in `tests/system/test_uncommon_looks.py`, an expected failure.
