# A follower of a log read a local append in the place of a colleague's

Bug: tclient6.
Found by: a tester of clients under faults

**How it showed.** Two clients appended to a log, one of them through `O_RDWR | O_APPEND`. A reader on that one's mount got lines doubled and torn. The saved file was right.

**Cause.** The kernel copies an append into its pages at the end that it knows of, and the servers put it at the true end. The next read has the pages dropped, but one
that is under way does not.

**Fix.** Such a descriptor now passes by the page cache, as one with `O_WRONLY` did. It can still be mapped, with `FUSE_DIRECT_IO_ALLOW_MMAP`.

That leaves older kernels; shared hosts, where that flag would let one user map another's pages; and `O_APPEND` that is set later by `fcntl`. Dropping the pages before the write is
answered would wait for ever for the last of them, which the kernel may keep locked until then.

**In the kernel's source** (`fs/fuse/file.c`). `fuse_fill_write_pages` copies the bytes before any request, and keeps the last page locked unless it is up to date. `FOPEN_DIRECT_IO` can be chosen only at
the open. A drop that stops short of the last page takes `FUSE_NOTIFY_INVAL_INODE`, whose sender holds `/dev/fuse` while it waits for a page, so that a killed daemon would never end. Nor can the
daemon see how far a whole drop has come: `fuse_retrieve` shows nothing beyond the old size, and in Linux 6.12 does not tell a page that is up to date from one that is not. An error would have the
pages forgotten, but would fail the write. What is left is to pass every descriptor that can write by the page cache. That changes every program's way through the mount, and would not help
before Linux 6.6 or on a shared host.

**Cost.** Each read through such a descriptor goes to the daemon.

**Test.** `test_a_follower_reads_what_the_log_holds_while_two_clients_append` in `tests/system/mount/test_mount_logs.py`, whose case *r+b* is an expected failure.

**Later.** Every writable descriptor became direct from Linux 6.6 on ([page-keeper](../page-keeper.md#readers)). Older kernels still have the bug: `test_an_append_is_not_shown_in_the_place_of_a_colleagues`
hides the flag from the daemon, and is expected to fail. Direct descriptors there would refuse `mmap` to every file that is open for reading and writing, and so break SQLite, LMDB and linkers.

**Later still.** On older kernels every descriptor is now direct that only writes, or is opened with `O_APPEND`. The second kind cannot be mapped shared there. Those kernels leave a direct write's old bytes in the page cache, so
the daemon drops the pages before it answers, if anybody has opened the file for reading. Its earlier rule, to drop only what had been read since the last write, was enough for appends alone.

That leaves `O_RDWR` with `fcntl` or `RWF_APPEND`. Such an append waits, on a guess that the file ends where the kernel has put it, and otherwise gives `ESTALE`. Refusing so for write-only descriptors too would have hit `make >log`, which sets `O_APPEND` by `fcntl`.
Until the daemon has dropped the page, a mapping can show the refused bytes, but only beyond the size that the kernel knows.
