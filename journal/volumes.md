# Volumes: one tree on many groups

**The problem.** Three servers confirmed 550,000 to 630,000 operations a second, six 510,000 and nine 457,000, and each held
all the data. Both the sequencer and the disks had to be divided, without making the one-server share any harder or slower,
and with the stores of earlier releases opening as they are. [docs/volumes.md](../docs/operate/volumes.md) says what was built. The
order between volumes has an entry of its own.

Unless a figure is given, the options below were weighed on paper and not built.

## What a volume is

| Option | For | Against |
|---|---|---|
| One log for a group, with a sequencer for each volume feeding it | One fsync serves all | The log's one transaction in flight is the limit again. A move must pick rows out of a shared store |
| A process for each volume | Faults are kept apart | Four ports for each, which firewalls and the lab's links would have to follow |
| **Another instance of the server in the same process** | The sequencer, log, store and failover are the audited ones, unchanged | About 70 threads and a RocksDB for each, so hundreds of volumes and not thousands |

The instances share their ports by a route that is sent ahead of TLS. Choosing the volume by a first message inside TLS would
have meant sharing the connections' threads between volumes, and then a volume could not be stopped by joining its threads,
which is how a store is replaced today. The route is repeated as the TLS server name. Without that, somebody on the path could
send a client to another volume's follower, which would call its files missing.

A volume has no etcd member, incarnation file or roster of its own. All the care about
[disks that have gone back in time](cluster-old-disks.md) is taken once for each server, and the volumes mirror the outcome.

## How a client finds a volume

We first meant to give clients the table. But a link already finds its sequencer by asking every server, so a move can be
left to look like a failover, and there is no table to be out of date. The cost is a handshake with every known server at the
first use of a volume. An ordinary failover would have sent every client to every group, so a link asks other groups again only
after a second of silence, or when its own servers say that the volume is moving.

## Walls across the edge

An inode's number is good for no more than its path ([walls](walls.md)), and the top of that path is in other volumes.

| Option | Why not |
|---|---|
| Ask the volume above at each request | The root volume would be in every request, and nothing would work while it is down |
| A signed pass from the volume above, good for some seconds | A `chmod` would no longer take effect with the next message |
| Copies of the folders above, which may never change | Built first, in "volumes: add the shared types". It is exact, but nobody could `chmod` the share's root again |
| Close the copies, change the folder, open the copies | Somebody who walks the path sees an open folder, and is then told that what is in it does not exist |
| **Open the copies to both walls, change the folder, close the copies** | Chosen |

Those who walk the path meet the folder itself, and see one change at one moment. Those who go by number gain or lose their
access at some moment within the call. Renaming such a folder still gives `EBUSY`: it would change which folders are copied.

Our first refusal for "not yet" was `EINPROGRESS`, which the sequencer already used inside for a batch that is to be sent again.
The client obliged for ever.

## Moves

| Option | Why not |
|---|---|
| Send the rows through the new group's log | Positions would change, and rows refer to them. Patches and sweeps would see content without its inodes |
| Copy the store's files in rounds, and freeze for the last | The last round includes whatever RocksDB has just compacted, so the pause has no bound |
| **Copy the files, follow the log, and freeze for its last entry** | Chosen. The new log begins where the old one ends, so nothing is translated |

The command only writes its wish in the table. Had it driven the steps, killing it could have left a volume frozen.

When a volume has left, the old group erases its log records but keeps its other keys in etcd. Erasing them all looked
tidier, but a server that had slept through the move would then have founded the log afresh, and served an old store.

**The pause.** A job over 60 ms wrote all the time in a volume of 300 MiB, beside another client's 50 MB/s of writes, on one very
busy machine. In four moves the volume was frozen for 139 to 340 ms, the job's output paused for 0.52 to 0.94 s, and the whole
move took 2.5 to 4.9 s. `./dev bench moves` repeats this.

The first measurement gave 6 s in every other move, although the client had reconnected within 0.6 s and every test passed. A job
dates its batches by a sequencer's clock, and keeps the clock of the higher epoch. Epochs are revisions in one group's etcd, and
we had made them rise across a move in the Welcome but not in the dates. Only the benchmark could see it.

We planted a move that does not freeze the volume, to try the audit on it. The new group's servers noticed that their stores were
ahead of their log, and stopped. So the audit has yet to be shown to catch a bad move by itself.

## Sweeps

A Bloom filter would have bounded the marks in three lines. But a false positive can make a dead patch look live after its base
has been erased, and the sweep would report that as damage. The marks are sorted on disk instead.
