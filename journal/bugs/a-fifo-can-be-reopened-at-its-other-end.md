# On a shared host, a FIFO that is open to a user at one end is open at both (open)

Bug: host2
Found by: the author of the fix for s11

**How it showed.** Eve may only write to a FIFO of mode 0622. She opens it, and opens `/proc/self/fd/N` for reading. It was
found while fixing s11.

**Cause.** That open sends the daemon no request, and she must have the common node in order to write.

**Fix.** None. The kernel gives a FIFO's bytes to whoever has its inode, and asks the daemon nothing after the look-up. What is left does not work:

- fanotify's `FAN_OPEN_PERM` would let root judge each open. We tried it, and the kernel took the mark on a FIFO but sent no event. Where it does, it opens the FIFO for the
  listener, which wakes whoever waits at the other end.
- A node of her own, with the daemon copying between the two, breaks what a FIFO is for: a write would return before its reader could have it, and an open
  could not wait for the other end.
- Refusing such users altogether breaks the FIFOs that are meant for them, and every FIFO that `mkfifo` makes is 0644.
- `default_permissions`: see [host1](a-searchable-folder-can-be-watched.md).

**In the kernel's source.** `fuse_init_inode` (`fs/fuse/inode.c`) hands a FIFO to `init_special_inode`, so its open is the kernel's own. `/proc/self/fd` needs no look-up on the mount, and
`fuse_permission` (`fs/fuse/dir.c`) allows reading and writing without a request.

**Cost.** None.

**Test.** `test_a_fifo_that_is_open_for_writing_cannot_be_opened_again_for_reading`, an expected failure.
