# `sync_file_range` can succeed though stores were refused

Bug: retry1

**What is wrong.** On the plain mount, `sync_file_range` returns 0 though the servers have refused a mapping's stores, if the file is locked, is open twice, or has had a descriptor closed.

**The way round.** `msync` or `fsync`, which report it. The manual of `sync_file_range` says that it makes nothing durable on any file system.

**Proof.** The call sends the daemon no request. Its result is the error that the kernel has kept for the file, and the daemon's only way to set that is to fail a page's WRITE. That also sets a flag for whoever closes the file next.
`fuse_flush` returns that flag's error before it sends FLUSH, and `fuse_setlk` passes on no unlock for a close. So the daemon never hears of that close, which may be any process's that has the file open.

The daemon can clear the flag, but only after it has been set, and a process that is waiting in `close` for that very page goes on at the same moment. Nor can it find out afterwards whether somebody has closed: a process that closes a duplicate of its
descriptor looks just as it did before. So wherever a close can matter, it must choose:

- Answer the WRITE with success, and report the loss from the calls that do reach it. Only `sync_file_range` misses it. This is what it does.
- Fail the WRITE and keep the file's locks. A process that has ended then holds its lock on every machine for as long as its child has the descriptor, which [has happened](../bugs/a-refused-page-kept-a-dead-process-its-lock.md).
  Another program's `close` can also return before its own writes are saved, with an error that is not about them.
- Fail the WRITE and end all the file's locks. A holder that has lost nothing is then fenced for another program's quota.

The last two break the promises of locks and of `close`, which ordinary tools rely on, for a call that promises nothing.

**Test.** `test_a_sync_succeeds_only_if_the_stores_before_it_were_saved` in `tests/system/mmap/test_refused_mmap_writes_and_later_syncs.py`.
