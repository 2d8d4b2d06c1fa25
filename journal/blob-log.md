# One log of blobs on each server, with etcd still agreeing on the head

**The problem.** At 989d9ddd, ordering cost 40% of the servers' processor time under `ahead-lab load`. A blob under 256 KiB was a new file and two syncs on each server, a larger one
an empty file and two syncs, and followers read every record back from etcd. A sequencer whose syncs took 300 ms fell behind until it stalled everybody, again and again.

## What agrees

| Option | |
|---|---|
| The servers' logs carry the order, and etcd only the epoch, as in PacificA | An experiment without recovery took a lone commit to a third of the processor time. But it is a protocol of our own, and a server with an old disk could no longer learn the head from etcd. It is the bound, and was ruled out as a design |
| Stream a record and move etcd's head at the same time | A successor may find a head whose bytes no majority has, and must take it back. That needs the same protocol |
| Every record to the log first, and then etcd | Two syncs in a row for a lone `mkdir`, where there is now one |
| **The log stores blobs by hash, and etcd names those that count. A record of up to 16 KiB still rides in etcd** | Chosen. The argument for safety is unchanged: nothing is truncated, sealed or adopted, and an old or empty disk merely lacks some blobs. `PutBlob` is as it was, so the upgrade needs no stop |

The log has two kinds of file, because a file that is filled in advance cannot be a pack: a store's copy, and a peer that resumes one, count on a pack's bytes never changing.
Files are not reused, so removed content does not linger.

## What each change gained

Processor time of three servers and their etcd members, which shared 4 cores of a machine at a load of 130 to 230. So these are no timings, and differences under 10% are noise. "Before" is 60a5b83e,
whose log is 989d9ddd's. The load is `ahead-lab load` with 400 clients at 60,000 operations a second, over 8 s. Bulk is 512 MiB of random bytes through the mount.

| | Before | After | Of which |
|---|---|---|---|
| The load, µs for each operation, in turn | 41.6, 41.2, 36.4 | 35.4, 35.7, 33.4 | etcd 7.2 to 8.2 became 4.9 to 5.5; saving blobs about 3 became 0.9 |
| The same, median and slowest 1% of a batch, ms | 106, 98, 164; 239, 154, 468 | 98, 100, 94; 376, 170, 148 | |
| The same with a follower down, one run | 33.4 | 25.6 | etcd 7.1 became 3.3. But this run had a stall of 0.45 s, in which etcd timed out, against 0.07 |
| Bulk, s for each GB | 25.2, 22.1, 21.6 | 16.3, one run | The bar is 10 |
| A lone `mkdir`, ms | 5.2 | 5.1, 5.4 | **No gain.** The bar is a third |
| 24 processes that each wait for their `mkdir`, ms for each, one run | 1.06 | 0.96 | Both took 6.0 s, so gathering does not slow those who wait |

| Change, by itself; one run each unless there are more | Without | With |
|---|---|---|
| The log, no zstd between servers, and records from the sequencer: bulk | 22.1 | 20.5, 20.7 |
| Blobs kept in memory until applied, and buffers of connections that are not grown anew for each message: bulk | 20.7 | 16.3; in the two threads that it touches, 8.8 became 6.6 |
| Letting a crowd gather: the load | 42.8 | 32.1. **The median batch rises from 73 to 85 ms** |
| 16 KiB in place of 64 as the most that rides in etcd: a lone write of 40 KiB, ms | 8.1 | 6.9 |

Filling files in advance was not measured by itself. An earlier probe had a synced overwrite at a half to a third of a synced append.
Without zstd, compressible content takes more of the network between servers. That was not measured on a slow one.

## Wrong guesses

- *The files and their syncs are the cost.* With them gone, the load fell by only 3%. Followers and the sequencer simply made more rounds, each a transaction in etcd or a message to every server, at 3 ms and about 0.17 ms.
  The gain came from making fewer.
- *Wait in proportion to the requests of the last round.* At 0.25 ms for each it did nothing below 4,000 a second. A higher factor would halve the rate of clients on a LAN that each wait for their answer.
  Waiting only while requests keep coming serves both.
- *The roll call can leave a writer's path.* Not for a job. etcd writes a transaction to its members' disks even if its condition fails, so a deposed sequencer would put the bytes of a wrong guess there, against promise 3.
  A batch of the plain mount guesses nothing and could skip it, if its verdict were confirmed afterwards whenever it logs nothing. That would save about 0.6 ms of 7 on a LAN, and was not built.
- *A majority is enough for the roll call,* if each new sequencer first tells a majority. That holds across one change of membership, but not two, so each change would have to wait until a majority had heard of the last. Not built:
  with a server down, the next commit now confirms instead.
- *Going back needs only a warning.* Version 12 reads no frames, and deletes their files at its first sweep. When two upgraded servers crashed and were put back, saved writes that no store had flushed were gone for good.
  A crash is just when an operator goes back, so a server now also writes version 12's files until the version rises. That doubles its writes to the log meanwhile, which was not timed.

## A slow disk under the sequencer

One sync now saves all that has gathered, so slow syncs alone no longer build a backlog. A disk that is short of bandwidth still does. At 128 MiB the sequencer used to make commits wait for it, and now resigns.
A test shows the resignation. The stalls under load with such a disk were not measured again.

## What stands in the way

| | Of bulk's 16.3 s for each GB | What would lower it |
|---|---|---|
| The peers' connections | 4.9, of which AES 2.0 and TCP 1.6 | Little, while servers encrypt to each other |
| etcd | 2.9: a transaction for each batch of about 1 MiB | Larger batches from a client that streams |
| Writing to the page cache, and syncing | 1.7 | `O_DIRECT`, with aligned buffers. Fresh content would then be read back from the disk |
| Applying | 1.7 | Entries as shared views in `LogListener`, which saves a copy |
| The client's connection, SHA-256 and the sequencer | 3.3 | |

A lone commit costs 3.1 to 3.5 ms in etcd and 0.5 in gRPC's client. etcd's profile is flat, and a third of it is the kernel. So while etcd agrees on each head, the floor is about 0.7 of 989d9ddd's cost, and not a third.

## How it was checked

`simulate-packs` runs the real log through kills, losses of power that tear sectors, failed syncs, full disks, and old and empty disks. The recorder ran with the same faults, and through an upgrade from 989d9ddd.
The cluster that 989d9ddd left in `version-12-cluster.tar.xz` has blobs that are in no store, and opens whole. The servers' simulator is unchanged, since it models the agreement, which is too.
