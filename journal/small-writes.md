# What a small write costs on disk

**The problem.** A file is a tree of 64 KiB blocks that are named by their hashes, so a write of 100 bytes makes a new block
and new index chunks above it. [The first version](server-storage.md) kept those as patches, but only for files of more than
one block, and wrote every sixteenth whole. An independent review measured 17 KB of disk for each small append until the next
sweep, and 50 MB for 3,000 scattered writes. The log carried every block whole, which also
[stalled other users](budgets.md). The aim: a million appends of 100 bytes never hold over five times their size, plus a fixed
allowance.

All but the last were rejected on paper.

| Option | |
|---|---|
| Sweep more often | A sweep reads the whole store, so the garbage that it must tolerate grows with everybody else's data |
| Keep young chunks in memory, and flush only those that are still live | The safest collector, since it starts from the inodes. But RocksDB flushes rows when it likes, and they would reach the disk without their chunks |
| Count references | An extra read for every chunk written, and an error loses data |
| Merge patches, and delete nothing | Each byte is written about three times, and each index chunk adds 110 bytes: about 600 in all |
| **Patches in the log; merge them in the store; delete what a merge absorbs if it is known to be unshared** | Built |

**We had rejected patches in the log**, because servers sweep at different times and a base might be gone on one. That was
wrong. A patch's base is the chunk that the file held just before, so it is live on every server when the entry is applied.
The other objection, that a write which is taken back makes a cycle, is met by leaving alone a chunk that is there already.

**Deleting early is reference counting for one easy case**: a patch that the log has carried exactly once, and that has
since been replaced. That knowledge is only in memory, and losing it costs only disk space. Three cases would have lost data,
and a test fails for the first two if its guard is removed:

- Two files come to hold the same bytes, so a chunk is shared, and with it all below it in the chain.
- A large batch's chunks are logged ahead of its rows. If a failover cuts the rows off, the file still holds the base.
- A sweep expects all that was live in its snapshot to stay, so it begins by forgetting what is unshared.

Whatever makes a reference without logging the chunk, as a clone of a file would, must forget that too.

## Figures

A million writes of 100 bytes, each saved in a batch of its own (`./dev bench small-writes`). The store's folder was
measured twice a second, and the peak is given.

| Writes | The store, over the bytes written | The log, which is trimmed |
|---|--:|--:|
| Appends, on three servers | 1.09 | 390 MB with etcd's files |
| All over a file of 16 MiB, on one server | 2.9 | 50 MB |
| Into the holes of a file of 1 GiB, on one server | 3.1 | 47 MB |

The 3,000 scattered writes now leave a store of 8 MB, with 90,000 streams' rows in it too.

The price is in reading: a block that was written in small parts takes up to 31 reads of RocksDB rather than one, and a small
file that was appended to is no longer always one.
