# `RWF_APPEND` overwrote a colleague's append

Bug: m15

**How it showed.** Two clients appended with `pwritev2(RWF_APPEND)`, and the second record replaced the first.
`RWF_NOAPPEND` appended.

**Cause.** FUSE passes on neither flag, and we went by the open file's `O_APPEND`.

**Fix.** The flags are read from the caller's system call. Where that cannot be seen (Yama, io_uring, Linux AIO), the
request is the same as that of a plain `pwrite` at the end of the file, so there the bug remains.

**Cost.** See [the entry on long writes](a-long-write-never-ended.md).

**Test.** `test_an_append_by_pwritev2_overwrites_no_colleagues_append` in `tests/system/test_mount_saving.py`. Also
`test_pwritev2_can_set_o_append_aside`.

**Still open** for a caller that cannot be seen: `test_an_unseen_append_by_pwritev2_overwrites_no_colleagues_append`
in `tests/system/test_mount_unseen_callers.py`, an expected failure.
