# A write that has returned can find no room

Bug: rest2

**What is wrong.** On the plain mount, a write that has returned is refused if the servers' disks have filled and their reserve cannot take it, or if it would [overdraw a quota](../overdrafts.md) by more than 1 GiB.
`close` and `fsync` report that, the bytes are set aside, and the file replaces no other by `rename`. But a shell ignores the error of `close`, and goes on.

**The way round.** Run the script under `ahead run`, where the write itself fails. Or open the file with `O_DSYNC`, or write it through a program that checks `close`, as in `| cat >FILE &&`.
A later `sync FILE` succeeds, since `close` has reported the loss.

**Proof.** Take two runs that are the same at the client until `write` returns. In one of them another program has filled the servers' disks, a moment before or a moment after. Nothing that the servers have promised can prevent that:
room that they have set aside on a disk is finite, and a client cannot know that it is still there without asking. The client cannot tell the runs apart, so a write that returns without a round trip returns in both.
In the second its bytes cannot be saved, and the only calls left to tell are those that the shell ignores.

That leaves three choices, and each breaks a promise of [the mount's](../../docs/use/mount.md):

- Every write waits for the servers. `write` is promised to take no round trip, and `cp` of 20 MB at 60 ms [took 11 s for 0.6](../write-spool.md).
- `close` waits until there is room. It is promised to give the reason why the writes are not saved, and the shell that could make room would hang. After `patience` the shell would go on all the same.
- The shell's later calls fail. A program that has heard of the error must be able to remove its draft, and the daemon cannot tell it from one that has not.

Reserving room for each client beforehand, with `fallocate` on every server, makes the case rarer, as the common reserve does now. It does not end it: a file system that copies on write, or a thin volume, may refuse a write to room that it has promised.

**Test.** `test_a_write_that_has_returned_is_saved_though_the_servers_disk_has_filled` in `tests/system/mount/test_writes_to_a_full_share.py`.
