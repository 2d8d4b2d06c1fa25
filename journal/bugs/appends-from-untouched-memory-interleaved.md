# Appends from untouched memory interleaved

Bug: m8
Found by: the review that listed the bugs

**How it showed.** Records that two clients appended with one `write` each, on `O_RDWR|O_APPEND`, were mixed.

**Cause.** As in [m7](a-long-write-never-ended.md): a request that ended inside a page was sent as a whole append.

**Fix.** That of m7, where the caller's system call can be seen. Otherwise any request might be a call's last, and the daemon used to guess from its size and
from a pause of 200 ms. But the kernel holds the file's lock throughout a `write`. So an unseen append now goes on until the daemon's own `removexattr` on the
file, which needs that lock, has come through.

**Cost.** That of m7. Each burst of unseen appends takes a thread and two more requests, after the writer has its answer.

**Test.** `test_an_append_from_memory_that_is_not_paged_in_stays_whole` in `tests/system/mount/test_mount_long_writes.py`. For unseen callers, `tests/system/mount/test_mount_unseen_callers.py`.
