# `RWF_APPEND` overwrote a colleague's append

Bug: m15
Found by: the review that listed the bugs

**How it showed.** Two clients appended with `pwritev2(RWF_APPEND)`, and the second record replaced the first.
`RWF_NOAPPEND` appended.

**Cause.** FUSE passes on neither flag, and we went by the open file's `O_APPEND`.

**Fix.** The flags are read from the caller's system call. Where that cannot be seen (Yama, io_uring, Linux AIO), the
request is the same as that of a plain `pwrite` at the end of the file, so no daemon can
know where the bytes belong. Such a write now says that it is meant for the end, and the sequencer refuses it if the file has grown. The daemon then looks
at what is there. Into a hole it writes after all, since several machines may be filling their own parts of one file. Otherwise the writer gets ESTALE, and the
colleague's bytes stay. Waiting would not help, since the kernel has chosen the offset before it asks anything.

**In the kernel's source.** `fuse_write_flags` (`fs/fuse/file.c`) sends the open file's flags, and of the call's own only `O_DSYNC` and `O_SYNC`. `generic_write_checks` has by then turned an append
into an offset. One could guess at `RWF_NOAPPEND` from an offset below every size that the kernel was given. But it ignores some replies and shrinks a file after a short read, and one wrong
guess would put an ordinary `>>` over a colleague's bytes, so we do not.

**Cost.** See [the entry on long writes](a-long-write-never-ended.md). An unseen caller gets that error also from a plain write that starts at the old end and would
overwrite what a colleague has added since the file was opened or locked, as when two run `echo >file` at once. Writing into a colleague's hole takes two more round
trips. An unseen `RWF_APPEND` that meets a hole is put there, and not at the end. An unseen `RWF_NOAPPEND` still appends, since it cannot be told from a write at a stale end. With servers before version 8 the bug remains.

**Test.** `test_an_append_by_pwritev2_overwrites_no_colleagues_append` in `tests/system/mount/test_mount_saving.py`. Also
`test_pwritev2_can_set_o_append_aside`. For unseen callers, the first four tests of `tests/system/mount/test_mount_unseen_callers.py`. Two are expected
failures: that the second append lands, as the original test asked, and `RWF_NOAPPEND`.
