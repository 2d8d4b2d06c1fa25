# A process whose stores were refused kept its lock after its end

Bug: libs3
Found by: a reading of the kernel's source

**How it showed.** A holder of an `fcntl` lock stored to a mapping, met the quota and exited. The lock stayed for as long as its child had the descriptor.

**Cause.** The kernel keeps the error of a page's WRITE, and `fuse_flush` gives it to whoever closes the file next, without sending FLUSH. That is the only word
that the daemon gets of the end of a process's locks.

**Fix.** A page's WRITE always succeeds, and the daemon counts the loss. FLUSH and FSYNC, which `msync` sends too, report it as they do any other, and a barrier
does so for `syncfs`. A mere reader's `close` no longer gets the error.

**Other ways.** Watching whether the holders still live would miss one that closes the file and opens it again, and would poll.

**Cost.** `sync_file_range`, which promises no saving, does not report the loss.

**Test.** `test_the_lock_of_a_process_that_has_ended_is_free_though_its_stores_were_refused`.
