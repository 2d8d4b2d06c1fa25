# A job ends where its program should get an error

Bug: B6 (open)
Found by: the review that listed the promises

**How it showed.** A job ends with a message and status 125 if a local disk fails a write that it had room for, if a colleague closes the folder of a file
that it stores to through a mapping, or if a colleague uses up a quota just before a process of 300 MiB writes. With a smaller process the write gives `EDQUOT`,
and on the plain mount `msync` fails.

**Cause.** An error can be given only at a call that the process can be taken back to. None of these writes is a guess with a checkpoint of its own. If the folder
is closed before the mapping is first touched, the mapping is to be moved to the mount, where the file can no longer be opened.

**Fix.** For the last case, a checkpoint before every such write was tried. The test then passes, and 40 small writes by a process of 1.5 GiB, 30 ms apart, took 3.6 s for 1.3 s. It was not kept,
since it slows every large simulator to turn one clear failure into another. Nothing has been tried for the others. The first and the last case would need a checkpoint before such writes, or a wait after each: a fork of a huge process for each batch, or a round trip for
each write. A store has no call to fail. Its error would have to be kept for the next `msync`, `fsync` or `close`, with all that followed the store rolled back.

**Cost.** None.

**Test.** `tests/system/jobs/test_errors_without_a_call.py`, expected to fail.

**Since fixed.** The case of the mapping: `msync` gives the error, and a loss of which it has told no longer sets the status.
