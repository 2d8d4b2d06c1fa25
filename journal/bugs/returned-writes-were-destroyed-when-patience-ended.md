# Returned writes were destroyed when patience ended

Bug: mnt14
Found by: a tester of the mount

**How it showed.** A program appended in an outage and was killed. When `patience` was over the daemon emptied the spool, though nobody was
left to hear of the loss. Had the daemon been killed too, the write would have been saved.

**Cause.** Every failed batch was discarded, on the assumption that its writer would get the error.

**Fix.** Returned writes go to `set-aside` before their spool file is emptied: when `patience` ends, when a lock is lost, and when their
writer has gone and the file has changed or the servers refuse them. The copy is removed only once an `fsync` has told their only writer,
since few programs look at what `close` returns. If the disk has no room for the copy, the spool file stays under a name that ends in
`.withheld`, and the next daemon sets it aside.

**Cost.** The client's thread writes and syncs up to 64 MiB at such a loss.

**Elsewhere.** When one dead writer's writes were dropped, the whole batch's spool file was emptied, with the writes of the living. It is
now withheld instead.

**What remains.** A refusal that the servers give while the writer's descriptor is open, such as `EDQUOT`, is only reported, as on NFS.
Copies of those would let a user of a shared host fill its disk.

**Test.** `test_a_returned_write_whose_writer_was_never_told_is_sent_or_set_aside`, and the other tests of writes that are set aside in
`test_mount_unsent_writes.py`.
