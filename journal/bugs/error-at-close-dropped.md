# An error that NFS or FUSE reported at close was dropped

Bug: f15
Found by: the review that listed the bugs

**How it showed.** A job moved a file of the share to a second mount whose quota was full. Its `close` succeeded, it removed
the original, and the copy was empty.

**Cause.** The program's `close` came before its held writes were made, and the supervisor ignored the result of its own.

**Fix.** Writes to a network or FUSE file system are no longer held, so the kernel tells the program itself. Its `close` also
syncs, since a dying checkpoint may have been told first. Inherited streams there are still held, and the supervisor syncs
and closes them before it releases their batch; a failure ends the job with status 125.

**Cost.** A write to such a file system waits for the guesses before it.

**Test.** The two tests of an error that is reported at close, in `tests/system/files/test_lost_writes.py`.
