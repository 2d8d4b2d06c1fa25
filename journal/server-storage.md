# Chunks, collection and backups

**Chunks are in RocksDB**, in blob files, beside the rows. One atomic flush, one checksum scheme, one snapshot and one
checkpoint then cover everything, and RocksDB's write-ahead log can be off, because the ordered log is one. A store of
our own for chunks was not built: this one takes a stream at the full 1 Gbit/s (1.85 GB in 15 s with one server, 1.83 GB
with three, on one machine), and gives a 60,000-file, 123 MiB workspace to a client in 0.46 s, for 1.5 s of processor
time.

**Mark and sweep, not reference counts.** Counts would cost the sequencer a read for every chunk written, and an error
in one loses data for good. A sweep costs it nothing and needs no log entry. It is safe against writers because an entry
carries every chunk that it newly refers to, even one that the store has: what was dead in the snapshot and has not been
written since is still dead. The one hole is a snapshot between a `continued` entry and its rows, so none is taken
there. Iterating blobs reads them anyway, so the sweep is also the scrub. The price is that it reads everything.

RocksDB's own blob collection is off, since it would copy the oldest quarter of all content at each compaction. The
sweep forces one when a third of the room is garbage. As first written that copied every live chunk before freeing any,
and so would have filled a disk that was over half full; it now goes in passes that fit the free room.

**A backup is a tree fetch from one snapshot, and a restore is ordinary mutations.** Copying a RocksDB checkpoint would
be faster, but would hold deleted content, tie backups to the store's format, and need a way to put state into a cluster
other than through its log. The 60,000-file workspace backs up in 1.4 s, and `fsck` checks it in 1.4 s.

## Small writes to large files

A 4 KiB write made a 64 KiB block and an index chunk, which stayed for ten minutes at least: a database could fill a
disk. Reading the sweep for this showed worse. It gave room back only once a third of the store was garbage, which a
disk over two thirds full can never hold.

| Option, all but the last on paper | |
|---|---|
| Smaller blocks | Every large file pays, in hashes and keys |
| Sweep only young chunks | A young chunk may be an old one written again, and RocksDB frees the oldest blob files first |
| Patches in the log | Saves the network too. But servers sweep at different times, so a base that the sequencer has may be gone elsewhere; and a write that is taken back makes a cycle |
| Patches on a whole block only | One more read at most, but 21 KiB for a 4 KiB write |
| **The log says what a chunk was made from, and each store makes its own patch, up to 15 deep** | About 8 KiB. The store checks the base under the lock that the sweep erases with, and never patches a chunk that it has |

**A mistake.** We took a chain of more than 15 patches for damage, since none is ever made. But a sweep erases in the
order of hashes, so a dead patch can outlast its base, and the base can come back on top of 15 others. An abridged batch
may name any chunk, dead ones too, and naming that one stopped a lone server. Such a chain now counts as absent. Only a
dead chunk can have one, since a live chunk's bases are never erased.

The log and the network still carry the whole block. Sweeps now also go by the room that is left. Nothing slows a writer
that outruns them: it gets `ENOSPC` until the sweep ends.
