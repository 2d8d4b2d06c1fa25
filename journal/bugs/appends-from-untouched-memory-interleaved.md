# Appends from untouched memory interleaved

Bug: m8

**How it showed.** Records that two clients appended with one `write` each, on `O_RDWR|O_APPEND`, were mixed.

**Cause.** As in [m7](a-long-write-never-ended.md): a request that ended inside a page was sent as a whole append.

**Fix.** That of m7.

**Cost.** That of m7.

**Test.** `test_an_append_from_memory_that_is_not_paged_in_stays_whole` in `tests/system/test_mount_long_writes.py`.

**Still open** for a caller that cannot be seen, where any request might be a call's last:
`test_an_unseen_append_from_memory_that_is_not_paged_in_stays_whole` in `tests/system/test_mount_unseen_callers.py`, an expected failure.
