# A watch hears no close of a file that was written through NFS

**What happens.** A file is written on an NFS machine, through a gateway. A watch elsewhere hears `IN_CREATE` and `IN_MODIFY`, but no `IN_CLOSE_WRITE`.

**The way round.** Write the file under another name and rename it, and watch for that.

**Proof.**

1. NFS 3 has no open and no close. A client that closes a file sends its writes and a COMMIT, exactly as one does that calls `fsync` and goes on writing.
2. So the gateway sees the same in both cases. If it told of a close it would do so in the second case too, and a hot folder would take a file that is half written.

NFS 4 has a CLOSE, but the kernel's NFS server does not pass it on: it opens and closes the gateway's file by its own cache of open files, and does not say which version a request came by.
That part is from reading, and could be cured by an NFS server of our own.

**Test.** `test_a_close_through_a_gateway_is_heard`, an expected failure. It writes to the gateway's mount directly, as the NFS server does.
