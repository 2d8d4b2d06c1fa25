# What the daemon and the servers spend on one build

In the lab they share the build's 32 cores, and we had put them at 3% of its processor time. We hoped for bytes that
were hashed or copied twice.

| One warm build of 4.5 s, on a quiet machine | Processor time, s | Of which |
|---|---|---|
| The client's daemon | 0.29 | noting what was used 0.06, since cut; zstd 0.04 |
| The sequencer's server | 0.8 | checking 490,000 steps 0.25 |
| Each follower | 0.37 | applying 0.11, polling and parcels 0.2 |
| Each etcd member | 0.35 | more than half is idle cost |
| The link | 0.03 | |
| RocksDB's compaction, in some builds | up to 0.3 on each server | |

That is 3 s of 140. But an idle lab takes 0.2 s in each second, which the local build pays too, so **about 1.5% counts
against us, in a dozen small parts**. A commit costs the cluster 7 to 10 ms of processor time however small it is. A job
leaves nothing running: the next second is idle. The cache's save (0.05 s) and the stores' flush come 10 s later, on
whichever build is then running.

- **etcd's wake-ups** were 3,400 a second when idle, many of them Go's monitor thread napping for 20 us. A timer slack
  of 1 ms took away two fifths, and a commit took 5.0 to 5.2 ms either way.
- **Not done: a slower heartbeat or slower polling.** Both are paid for in failover time.
- **Not done: logging only the hash of a chunk that the stores have.** Each server sweeps by itself, and is safe only
  because an entry carries what it refers to.
- **Not done: a lower priority for the lab's servers.** It would flatter the figure and change nothing for users.

## After the last write

`ahead run` ended 67 ms after its command in some builds and 97 to 100 in most. In those, all of the linker's 1.1 MB was
in the last batch. Its 39 ms beyond the round trip:

| Cut, encode, local socket | zstd | Wire, unpack | Check, hash | zstd to the peers | Their disks | etcd | Cache | Confirm, release, exit |
|---|---|---|---|---|---|---|---|---|
| 5 | 5 | 4 | 6 | 7 | 3 | 2 | 2.5 | 6 |

No part was large, so the cure was to cut when the linker exits, and not to make a large batch faster. Large messages
are also compressed in pieces, side by side, but with the earlier cuts few of this build's are large enough, and we have
no figure for that alone. With both, four builds ended 68, 69, 71 and 75 ms after their commands.

## The incremental build

One profile had put servers, daemons and link at 4% of this build, compaction first. We then counted each thread's time
in three such builds on six cores. Beyond what the idle lab takes, they spent about 0.75 s in a build of 7 s: the daemon
0.14, a colleague's who watches the same folders 0.03, the sequencer's server 0.3, and the rest in followers and etcd.
Idle colleagues spent 1 ms. One build in three met a compaction, 0.15 s on each server. The save at the end took 63 to
65 ms.

Every fourth flush rewrites a level, however little it holds, so we flushed a trickle of writes once a minute and not
every 10 s (9822aac). No compaction then fell into three more builds, though one large flush did. But on average the
saving is at most 15 ms in each second, which the local build pays as well, and it left six times as much unflushed
should most disks be lost. It was removed in 93735f3. Lowering compaction's priority had already
[failed to help](server-latency.md), and a thread cannot take it back when the store falls behind. **Nothing on the
servers was changed.**

Batches of 512 and 256 KiB for plain writes did not shorten `git checkout`'s last save: 85, 84 and 107 ms for 1 MiB and
those two, medians of eleven. It is bound by the servers' throughput, of which writing parcels and compressing them are
the largest parts.
