# `RWF_NOAPPEND` appends where its caller cannot be inspected

Bug: noappend1

**What is wrong.** A program that the daemon may not inspect calls `pwritev2` with `RWF_NOAPPEND`, on a descriptor with `O_APPEND`. If the offset lies among the sizes that the file has had while it was open on this mount,
the bytes go to the end of the file, which may be further on by then. Below those sizes the call gives `EOPNOTSUPP`, and beyond them it works.

**Expected failure.** `test_an_unseen_pwritev2_that_sets_o_append_aside_at_the_old_end_is_not_appended` in `tests/system/mount/test_mount_unseen_callers.py`.

**The way round.** Use a descriptor without `O_APPEND`, or let the daemon inspect the program.

**Proof.** The kernel knows the file as 3 bytes long, and a colleague has appended 3 more. Take two runs: the program calls `write`, or it calls `pwritev2` at offset 3 with the flag.
Linux sets an append's offset to the size that it knows (`generic_write_checks`), and sends the descriptor's flags and not the call's (`fuse_write_flags`). So both send the same WRITE, with `O_APPEND` and offset 3, and nothing before it.
The first must land at 6 and the second at 3, so one answer is wrong for one of them. To refuse both fails `>>` to a log that two machines share, for every program under Yama.
The kernel itself refuses the flag only for an append-only inode, which FUSE cannot declare.

The proof is for an offset that the kernel has had as the file's size. One that lies between two such sizes could be told apart if the daemon knew them all. It keeps only their bounds, since the kernel ignores some replies without saying which, and a wrong guess would refuse an ordinary append.
