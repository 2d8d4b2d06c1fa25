# Writes on the mount return before they are saved

Closes mount3, m15, mountb6, and sclient7's part about WAL mode.

## A plain `sync` (mount3)

`sync` waits for nothing that a FUSE daemon can hold up, so `cp results .; sync; reboot` could lose writes that had returned, if the file was still open. Making each write wait was measured earlier: `cp` of 20 MB at 60 ms
went from 0.6 to 11 s. But `sync` does flush the local disk. So each write is [copied](../src/client/fuse/writeback/write_spool.h) into the client's folder before it returns, one file to a batch, and removed
at the verdict. If the disk does not take it, the write waits. The next daemon [sends](../src/client/fuse/writeback/spool_replay.h) what is left before it mounts.

| Danger | Answer |
|---|---|
| A colleague has saved since | It is sent only if the file has the version and root that a batch was to be made to, or has both the times of one spooled write. Each batch guesses that version. Otherwise the bytes are set aside, with a warning |
| Some of it was saved, and the verdict was lost | The same two tests say how much. We first meant to count versions and compare bytes, but a write that changes nothing makes a colleague's change pass for ours |
| The old batch is still on its way | A killed daemon's socket goes on sending. So spooled appends now expire like other writes, and the replay waits until they have, about two seconds after they were sent |
| Its call had failed | A record comes just before each answer, and a last write without one is not sent. (Asking that of every write left gaps, since the next can be spooled first.) After a reboot all are sent, since that record may have missed the `sync`, and no caller is left. A batch whose loss is reported is emptied with `fdatasync` first |
| It was made under a lock | The next holder may have gone by the old bytes. It is set aside |
| A power cut tore the spool | Records have checksums and numbers, and nothing after a gap is sent |

The tests are cautious, so bytes can be set aside needlessly: after a `chmod` or a `touch`, or if the sequencer gave a write a later time and the verdict was lost. A real power cut was not
tested, only a spool that was renamed or damaged. A `close` that gave EIO as the daemon ended does not stop the replay of the writes that had returned before it.

It costs one more copy into the page cache. On a busy machine, at 60 ms, `cp` of 20 MB took 0.47 and 0.40 s, against 0.41 and 0.45 in 0.2.0. 10,000 writes of 100 bytes took 0.46 and 0.32 s, against 0.31 and 0.37.

`syncfs` is exact by default, and `ahead-lab` no longer turns that off. On this kernel the setting did nothing, so the tests take as long as before. Before Linux 6.16 the tests' harness still sets it, or no fault would meet an
unsaved write, but `test_mount_syncfs.py` does not.

### Stores to a mapping are I

POSIX says that `sync` shall cause information in memory to be *scheduled* for writing, and that the writing need not be complete when it returns. For a mapping it promises completion only from `msync` with `MS_SYNC`.
`syncfs` is Linux's own, and nothing unprivileged can make it exact here:

- `fuse_page_mkwrite` sends no request, so the daemon does not know of a store, and can neither spool it nor raise a barrier before it.
- `fuse_sync_fs` sends none either, but for virtiofs and `fuseblk`, which take root. `sync_inodes_sb` does not wait on a file system with `SB_I_NO_DATA_INTEGRITY`, as all FUSE mounts have.
- A barrier that stood for as long as any file might be mapped would hold up `syncfs` for ever, since the daemon is never told that one has begun.

What is left is to refuse shared writable mappings, on which SQLite's WAL mode fails. Both calls do start the pages on their way. `test_only_msync_waits_for_the_stores_to_a_mapping` asserts what happens.

## Unseen `RWF_APPEND` and `RWF_NOAPPEND` (m15)

`fuse_write_flags` passes on neither flag, and `generic_write_checks` has already turned an append into an offset. Under Yama, or through io_uring, nothing else shows the call.

- **`RWF_NOAPPEND` before every size that the kernel may have** cannot be an append, and now gives `EOPNOTSUPP`, as on any Linux before 6.9. We do not make the write, since one wrong guess about the kernel's size would put an ordinary
  append over a colleague's bytes. The kernel applies `O_TRUNC` and a short read at a time that it does not tell, so nothing is refused from the least such size on.
- **At an offset that may be the end, it is I.** The request is bit for bit that of an append, which must go to the true end.
- **`RWF_APPEND` after a colleague's append is I,** for the same reason: it is bit for bit a `pwrite` at the old end. It gives `ESTALE`, and overwrites nothing. NFS would lose one of the two records, as open(2) says of `O_APPEND`.

## A process that is already exiting cannot be killed (mountb6): K

`prepare_signal` discards every signal for a process with `SIGNAL_GROUP_EXIT`, which is set before any file is closed. So no file system can see it. On NFS, `nfs_file_flush` then waits for the file's pages
for as long as the server is away; here the wait ends with `patience`. With the spool the exit could be let go, but its status would be 0 for writes that may yet be set aside. A mapper whose file others have open waits in `fuse_vma_close` for pages that may
hold a live process's stores, where NFS waits in the same flush. Both are under the limits. NFS was read, not run.

## WAL mode while a group is down (sclient7)

The release of a lock on part of a mapped file waited for every unsaved write on the mount, since an index may describe any file. While servers do not answer, it now waits for the writes made under that lock, those to its
own volume, and those to files that its opener or that one's ancestors have open. That is the rule by which taking the lock refreshes files. A stranger's data in another volume is published by the stranger's own lock.

## A second reading

Each of these failed on the real programs, and now has a test in `test_mount_spool.py`.

- **A stop turned 64 MiB into zeros, without a warning.** A writer that waited for room was let in when the stop failed its earlier batches. Its write began a new spool file, whose base
  was the file as saved, and the replay took that for proof that all before it had been saved. Nothing new is spooled once the daemon stops.
- **A write that had returned was dropped** if the daemon was killed at once, in 2 runs of 4 on one core, since its record followed the answer. It now comes first. So a call that fails because
  the daemon dies between the two is made later, as it could be anyway: its batch has left by then.
- **Writes went into another share's empty file** of the same number and version, and numbers are given out alike in every share. The base now has the atime, which as a rule is the file's birth.
- **They were sent as whoever ran the next daemon.** The run's folder now names the uid.
- **A replay that was killed** left a fifth of the appends in the file, and set all of them aside. It now notes each batch before and after. What is known to be saved is no longer set aside.

Left as it is: with a colleague polling the log, 3 restarts of 3 set the last 90 or so appends aside, some of them saved already, since the sequencer had given them later times. Without the poller all 3 were exact.
A full disk lost nothing. The proofs for mount3, m15 and mountb6 were checked, by reading, and hold.
