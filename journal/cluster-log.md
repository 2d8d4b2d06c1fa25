# What goes through etcd, and what goes beside it

## etcd, not a Raft library

Decided in the design, from experiments before this code: Debian's libraft had about twice etcd's throughput, but broke
safety in 110 of 1,000 simulated schedules and lost acknowledged entries in a kill loop. etcd took conditional appends
at 27 MB/s in pieces of 64 KB and 85 MB/s in pieces of 1 MB, and lost none of 20,808 entries in 127 kills. So etcd
orders the log, and bulk has to go round it.

## Entries are opaque

The design had the server replicate chunks and then log references to them. That puts two kinds of durability into the
sequencer, and makes the collection of dead chunks race with writers on other machines. Instead an entry is one string
that holds its effects *and* its new chunks, and the log hands every server the whole of it. Inside, a piece over 64 KiB
is cut into parcels that reach a majority's disks before etcd names them. The sequencer cannot tell the two backends
apart, the store needs no write-ahead log, and each server collects its own garbage.

The price: content is written twice on each server, and every server holds all of it.

| Writing incompressible data through the mount, MB/s | One server | Three |
|---|---|---|
| 1 GB over 1 Gbit/s and 60 ms, one machine at a load of 20 to 35 | | 112, 116, 116 |
| 1.5 GB, the same, at a load of 60 | 118 | 65 |
| 1.5 GB, no link, at a load of 55 to 70 | 197 | 122, 178 |
| Separate machines of 2 cores, whose tunnels use those cores (1 GB; 2 GB) | 104 | 69 |

On one machine the three servers share a disk that takes 243 MB/s of synced writes from one writer. We guessed that the
slow runs were the 8 MiB that a client may have unanswered; with 32 MiB the first row was 116, 114, 116, but the load
had fallen by then, so that shows only that 8 is enough on a quiet machine. The threshold of 64 KiB was not tuned: a
commit just above it costs 0.1 ms more than one of 40 KB.

## Followers poll; nobody watches

etcd's watches stall silently on a frozen member and break at compaction. Pieces never change, so a follower can read
them from any member with a plain, local read, whenever a peer's report says that the head has moved. It lags by about
40 ms, which a takeover reads in one call.

## Trimming

The log is trimmed to what all stores hold durably, or, once 512 MiB has piled up for a server that is away, to what a
majority hold.

The first version deleted all that was due in one transaction. With 30,000 small pieces kept for an absent server, its
return stopped every write for 0.32 s; a day's absence would have stopped them for many seconds. It now deletes 256 at a
time, and the same run shows no gap at that moment. A piece also counts 1 KiB more than its size, which bounds the
number of keys.

Overwriting four files for six minutes, 7.1 GB in all (`./dev bench long-run`), a server's peak on disk was 0.49 GB in
the middle third and 0.54 GB in the last, and its memory with etcd's 0.41 and 0.40 GB. Nothing longer has been run.
etcd's worst case is a server that is away while every piece is just small enough to ride in it: 5,500 writes of 60 KB
grew its file to 322 MB and its resident memory to 716 MB. After the return the followers defragmented to 26 MB, with no
gap over 0.11 s; the sequencer's member keeps its file, and reuses it, for as long as it leads. Idle, a server takes
about 2% of a core and its member 4%.

## What etcd's members cost

Three members together, on a busy machine, two runs each. The job is 250 small appends in 4.5 s.

| | Idle, cores | Job, CPU-s | Peak MB each |
|---|---|---|---|
| `GOGC=25`, database committed every 10 ms (four runs) | 0.13 | 2.0 to 2.3 | 36 |
| `GOGC=100` | 0.14 to 0.15 | 1.8 to 1.9 | 47 |
| `GOMAXPROCS=2` | 0.13 to 0.14 | 1.8 to 1.9 | 33 |
| Heartbeats every 250 ms instead of 25 | 0.09 | 1.8 to 2.0 | 35 |
| **Database committed every 100 ms, etcd's default** | 0.10 to 0.11 | 1.6 to 1.7 | 35 |

The guess was Go's collector; it is about a tenth. The largest part found was committing the database for nearly every
append, which bought no latency ([cluster-failover](cluster-failover.md)) and no safety, since the write-ahead log is
what is synced before an answer. Slower heartbeats would slow failover, so they stay.

Later the servers were 3.5% of the main build's CPU, so we measured again, all variants at once on 14 busy cores. The
job makes 42 appends a second. Milliseconds of CPU a second for all three, two runs each:

| | Idle: etcd | servers | Job: etcd | servers |
|---|---|---|---|---|
| Before | 121 to 135 | 65 to 72 | 352 to 395 | 161 to 176 |
| `GOMAXPROCS=1` | 99, 100 | | 292, 314 | |
| `GOMAXPROCS=2` | 119, 120 | | 326, 355 | |
| 2, and `GOGC=100` | 106, 114 | | 278, 279 | |
| 1, and `GOGC=100` | 94, 95 | | 240, 256 | |
| The same, with heartbeats every 50 ms | 77, 78 | | 243, 248 | |
| **2, `GOGC=100`, and fewer idle calls** | 80, 84 | 40, 40 | 271, 306 | 138, 150 |
| The same, database committed every second | 84, 86 | 40, 43 | 272, 293 | 145, 154 |

That is a third less when idle and a fifth less under the job, for 14 MB more each; the 716 MB above was with `GOGC=25`,
and will be higher. One processor is cheaper still, but a snapshot or a collection would then compete with heartbeats.
The idle calls were a look at the member ten times a second (now three), a linearizable read every 150 ms by a sequencer
that nobody was asking anything (now only on a sign of trouble), and gRPC's 20 ms timer for reconnecting (a call now
drives that itself). Failover did not move: medians of 0.58 to 0.64 s before and 0.58 to 0.62 after. Nor did a commit (3
to 4 ms) or a batch that only reads (0.5 ms), which are small beside the link's 60. What remains is about 7 ms of CPU
for each append, so the lever is how often a job cuts a batch.

## More servers

Each client picks one server at random for the blocks of large files. Blocks are named by their hashes, so a follower
that lags can be unhelpful but not wrong. Eighteen cold clients each read a file of 200 MB, on one machine:

| Servers | Share of the bytes that each served, the sequencer's first, % | `mkdir`, ms, on a busy machine |
|---|---|---|
| 3 | 17, 52, 31 | 3.2 |
| 6 | 18, 10, 10, 21, 16, 26 | 9.8 |
| 9 | 12, 5, 16, 5, 5, 5, 15, 15, 21 | 5.2 |

Later, followers came to serve all fetches and the change stream: see [server-followers](server-followers.md). Content
is still not divided among servers; that would need a store that may lack a chunk.
