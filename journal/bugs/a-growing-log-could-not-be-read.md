# A log that grew all the time could not be read

Bug: m19
Found by: the review that listed the bugs

**How it showed.** `head` of a log to which a colleague appended 100 lines a second never ended, on the mount or in a
job, and fetched its first MiB over and over.

**Cause.** A fetch of a version that has gone brings the present one. But by then the change stream had put a later
inode in the cache, and the reader started again with that.

**Fix.** The client notes which version came (`fs/successors.h`), and the reader goes on with it. It is later than the
one that the read began with, which is all that close-to-open asks. A job does so once it has found that the file keeps
changing.

**Cost.** In a job, a round trip to tell the sequencer of such a read.

**Test.** `test_a_log_can_be_read_while_a_colleague_appends_to_it` in `tests/system/mount/test_mount_reading.py`.
