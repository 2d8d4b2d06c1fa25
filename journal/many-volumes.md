# Many volumes

**The problem.** A share had 256 volumes in its life, and each cost every server of its group some 70 threads, a RocksDB and 1.4% of a core for good, deleted or not. Five projects a week used them up in a year.
The goal was 16,000 at once and any number over time, and 1,000 on one group in under 2 GB and 500 threads a server.

## Numbers

An inode's number has 62 bits, since jobs and the mount use the other two. Seven name a snapshot. So volumes times numbers in each cannot exceed 2^55, and the first 256 volumes had all of that.
Everybody finds an inode's volume by arithmetic, the runtime in each process too.

| Option | Why not |
|---|---|
| Give a deleted volume's number out again | Its root would get an inode number twice. Caches, the log points that clients keep, shared hosts' certificates, backups and the salvage of tables all take the number for an identity |
| Take one of the top two bits | The mount needs three kinds of node for each inode, and locks on the cache's index use an offset of 63 bits |
| The unused numbers of `.snapshot`'s own slot | 2^48 in all, which leaves 16,384 volumes 2^34 each |
| Let each volume lease its own numbers | A job takes its numbers before it knows the volume, and a popular volume would use up its smaller share alone |
| **The top bit of the lease marks a later volume, and six bits of the place in the lease extend its number** | Chosen |

**So "any number over time" is not met.** A share has 16,640 volumes in its life, which at five a week is 64 years. More would need reuse, or leases too small to be of use.
There are two prices. A share has 2^22 leases and not 2^23, and a server refuses one that has used more, since those inodes would change their meaning. And a later volume can use only 2^18 numbers of each lease,
so a client that has a link to one hands its jobs 128 numbers at a time, not 16,384.

## Threads

| Option | Why not |
|---|---|
| Share the threads among volumes | Each would keep its RocksDB, 7 GB for 1,000, and poll its peers 50 times a second. A failover would elect 333 sequencers. Every loop of the audited server would change |
| Close an idle volume, and keep that in etcd | A sleeping volume would need a write to wake, and an old disk would still need its own check |
| **Close it, leave a note on each disk, and compare the notes** | Chosen. To the log it is a restart |

The first two were weighed on paper. `bench/many_volumes.py` made 1,000 empty volumes on three servers, with `awake_volumes = 4`. It ran on four cores of a machine that others kept busy, so the times are rough and no gain is claimed.

| | One volume | 1,001 volumes |
|---|---|---|
| Threads of a server | 175 | 281, 282 and 385 |
| Its memory | 110 MiB | 108, 111 and 146 MiB |
| Its processor time | 0.02 cores | 0.11 to 0.12 |
| A save in the root volume just after its sequencer is killed | 0.84, 0.89 and 0.96 s | 0.83, 0.88 and 0.92 s |
| That server is a spare again after | 0.3 to 0.4 s | 1.3, 1.4 and 10.4 s |
| The first save in a sleeping volume, with no delay on the link | | 0.45 to 0.48 s |
| A server with an empty disk is a spare after | | 411 s |

Two or three volumes were awake in the second column, for the sweeps that they had put off while they were made. The script waited for none to be awake, so its later steps were run by hand. It now allows for one.

A backup of 80 sleeping volumes on one server took 71 s, since it visits each several times, one after another.

The times of a sleeping volume needed care. `--keep-for` counted only a sequencer's running time, so a snapshot would never have expired. The first sequencer after a sleep is now credited with that, if the log has not moved.

## What went wrong

- **We took any message for use.** A client renews its leases in all its volumes while it is busy in any, so whatever polled the mount kept every volume awake. Renewals no longer count. A client that has read under its leases says so by a question, when it is asked to hang up.
- **About one run in ten, a volume never slept** although its client had hung up. We suspected the sweeper, and then another volume's heartbeats. `ss` showed `fusermount3` holding the socket: it was marked close-on-exec only once it had connected.
  Marking it right after `connect` left one run in sixteen, so it is now opened that way.
- **On a crowded group, idle volumes never stayed asleep.** A server that woke one for its sweep woke it on the others. Those put their own sweeps off, by one period and not until they had been due, and so woke it in turn.
  With six volumes, `awake_volumes = 2` and a period of a second, half were open at each look for over a minute. A waking that changes no size now keeps the old date, and all slept after 32 s. That may also explain the two or three above.
- **A backup would have woken all at once,** for its cut: 70,000 threads. By reading, we found the same in `chmod`, in `user revoke`, in the comparison of ghosts and in a new sequencer's recall of read locks.
  The last three now pass over sleeping volumes, a cut takes their snapshots beforehand, and the servers cap the rest.

## Left open

- With a standby nothing sleeps, since each cut asks every sequencer and each mirror polls its log. A group is then held to 256 volumes. A sleeping volume's note has its point, so a cut could use that.
- A `chmod` above more sleeping volumes than the cap gives `EBUSY`. Their servers could note the change, and apply it at the next waking.
- The table is one row, rewritten whole at each change, and a deleted volume keeps its entry and 90 KB of disk. Nothing was run with more than 1,000 volumes that exist.
