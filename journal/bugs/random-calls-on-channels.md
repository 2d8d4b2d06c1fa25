# Random calls on channels gave other answers than the kernel

Bug: local8, local10
Found by: a differential test of channels and signals

**How it showed.** A write succeeded just after its process had closed the other end. A `read` of no bytes, a `recv` on what
is no socket, and a read of a FIFO that had never had a writer gave `EAGAIN`, or in a program with threads blocked. `send`
wrote to a pipe. A datagram to a peer that had gone gave `ENOTCONN` for `ECONNREFUSED`. A `recv` of no bytes did not wait, an
empty write to an eventfd succeeded, and after a rollback signal 63 was pending twice.

An `epoll` set also lost a member whose only duplicate had come over a socket, `tee` at the end of its source missed a broken
target, and `writev` to an eventfd was refused.

**Cause.** Nearly all concern a channel that is the kernel's. A held write is made before the closes of its batch take
effect. The runtime took an empty poll for `EAGAIN`. The supervisor's failed send used up the error. The checkpoint held a
signal that the rollback delivered again.

**Fix.** Those calls wait, and are left to the kernel. A held signal is known by its number in the log.

Rare cases were left, as local10. The kernel cannot be given a one-shot that is spent, so it gets one with marked data, whose
one report `epoll_wait` drops. A signalfd now carries, as its `F_SETSIG`, whether it wants signal 63 or 64, so whoever receives it knows.

Two remain. A poll of the set itself, or an outsider, still sees that report. And a child no longer has the descriptor by which it could
give the kernel a member that it has closed. Doing that at the close would cost every `go build` its waits, which a test forbids.

**Cost.** A round trip for a Unix datagram to an outsider, as to syslog, and for the first write to an outside stream after
the closing of another.

**Test.** `tests/system/channels/test_random_channels.py`, at 0 ms, at 4 ms and under `--chaos`.

**Since.** local10 is [fixed](../channels-with-addresses.md).
