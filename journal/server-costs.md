# What a build still cost the servers

**The problem.** With [stamps](folder-stamps.md) and [the log of blobs](blob-log.md), a volume carried three times the builds of 989d9ddd, and the aim was four. RocksDB took a third of the servers' time.

Outside the next section, figures are processor times of three servers and their etcd members, which shared 4 cores of a machine at a load of 50 to 120. Differences under 10% are noise.
"Builds" is `ahead-lab load --builds 8 --build-time 0s --full 100 --cold 0 --rtt 20ms`, and "the small load" is 400 clients at 60,000 operations a second.

## Where the time goes

On a quiet machine of 32 cores, which ran three servers and the load. 989d9ddd and 1a94ef2e took turns, three runs each. Every answer was checked.

    bench/builds_at_once.py BIN --builds 32 --build-time 0s --full 100 --cold 0 --time 10s --rtt 20ms --threads 8 [--holds]
    bench/server_costs.py BIN

| | 989d9ddd | 1a94ef2e | The aim | The limit |
|---|---|---|---|---|
| Full builds a second in one volume | 2.23, 1.62, 2.03 | 9.18, 8.05, 8.66 | 4 times: met | About 20 |
| The same, with holds | 1.21, 1.05, 1.19 | 8.27, 8.23, 7.89 | | |
| The typical batch, without holds, ms | 341, 459, 369 | 80, 89, 85 | | 21 with no queue |
| The slowest 1%, ms | 814, 993, 864 | 184, 225, 188 | | |
| Processor seconds for such a build | 2.38, 3.09, 2.63 | 0.67, 0.76, 0.67 | | About 0.2 |
| Of which the sequencer's thread | 0.44, 0.60, 0.48 | 0.105, 0.121, 0.112 | | About 0.05 |
| An operation of the small load, at 200,000 a second, µs | 40.9, 45.9, 41.2 | 24.0, 24.1, 24.7 | A half: **missed**, at 0.58 | 2.2 |
| Its typical batch, 60 ms away, ms | 74, 79, 74 | **87, 87, 89** | | 61 |
| A lone `mkdir`, processor ms | 4.18, 6.24, 4.16 | 4.19, 3.97, 3.63 | A third: **missed** | 2.7 with etcd |
| A GB written through the mount, processor s | 20.7, 24.8, 21.9 | 14.7, 15.2, 14.1 | 10: **missed** | About 7 |
| Its rate, MB/s | 269, 221, 255 | 357, 347, 375 | | 620 on the one disk |

The small load's batches waited longer since [commits gather](blob-log.md), and [most of that was needless](#a-round-that-was-waited-twice). The limits of builds are counted in [folder-stamps](folder-stamps.md), and the others below.
The sequencer's thread was 96 to 98% busy, so the slowest batches are those that queued for it.

| Of 1a94ef2e alone | | The aim |
|---|---|---|
| One real warm build, which takes 95 s of processors on local disk: all servers, s | 1.37, 1.09, 1.64, or 0.0144 of that | 0.010: **missed** |
| The same, the busiest thread, s | 0.22, 0.20, 0.21, or 0.0022 | 0.0021: **missed** |
| 100 builds of 18 s with holds, mixed, 60 ms away; one run | A full build 18.2 s. Batches 77 ms, the slowest 1% 164 ms | Within 10%: met |
| A GB written with no emulated link; one run | 14.9 s through the mount, 12.6 s in a job | 10: **missed** |

In the run of 100, the load logged twice that the sequencer was busy. No timed batch took over 234 ms, so that was probably during the checkouts.

| A simulated build, by thread, s | 989d9ddd | 1a94ef2e |
|---|---|---|
| The sequencer | 0.44 to 0.60 | 0.11 to 0.12 |
| Loading rows | 0.58 to 0.71 | 0.05 to 0.06 |
| Applying | 0.16 to 0.20 | 0.05 |
| Flushing and compacting | 0.34 to 0.37 | 0.14 to 0.16 |
| etcd and the committer | 0.36 to 0.50 | 0.09 to 0.12 |
| Peers, and saving blobs | 0.36 to 0.57 | 0.12 to 0.14 |
| Clients' connections | 0.08 to 0.11 | 0.07 to 0.08 |

## New rows

A profile of the thread that applies entries was nearly all RocksDB's skip list. Debian builds RocksDB with its assertions on, so each step of a search compares twice.

| Option | Verdict |
|---|---|
| Keep new rows in a table of our own, and ingest sorted files | Every frozen view and scan must see the table, and sweeps, mending and packs order their writes by RocksDB's sequence numbers. It changes what is on disk when, to save about 0.5 µs a row more. Not built |
| RocksDB's hashed write buffers | They need a prefix extractor, which changes the tables' filters, and a scan of a whole table builds a skip list first |
| **A write buffer of our own behind RocksDB's interface** | Chosen. A hash table for look-ups, and sorted runs for scans and flushes. No byte on disk differs |
| Link RocksDB statically, which spares its calls for thread-local storage | 4% of all (0.74 to 0.71 s a build, one run). Not worth losing the distribution's updates |

| One run each | The skip list | Our buffer |
|---|---|---|
| Applying, s a build | 0.186, 0.191 | 0.103 |
| Applying, µs an operation of the small load | 7.0, 7.3 | 2.9 |

The first version kept its buckets in untouched pages, and wrote each with a locked instruction so as to fault only once. We blamed that for the third of applying that inserts still took.
But plain memory gained only 5%, which is noise: the wait is for the bucket itself.
It also hashed keys with `std::hash`, which Abseil falls back on for a `std::string_view`. That has no seed, so a user could have chosen names that share a bucket.

Over a minute of builds, compaction was the largest part of all: 0.171 s a build. The 64 MiB of entries between two flushes are mostly content, so their tables are small, and every fourth rewrote the whole next level.
Compacting after eight made that 0.095, while loading rows rose from 0.028 to 0.038 for the further filters. One run each.

## The sequencer's thread

| Change | What it gains |
|---|---|
| A quarter of the thread was `StepReader::next`, and half of that was two stalls: the decoder was copied to the stack in small parts and read back in large ones. It now keeps only what is left to read | Not measured by itself. Clients gain it too |
| The connection's thread already decodes each batch. It now hashes each stamped guess, and notes where the other steps begin, so the sequencer decodes only those | With the above, 0.17 s a build became 0.113 |
| A batch with over 96 KiB to hash, or one that went on with a file that the last had begun, was judged twice, around a content job. The allowance now grows by 1 KiB with each mutation, and the ends of files stay in memory | Only real builds have such batches: 21 of 151 did |

## Holds

The simulated builds asked for no holds, as in `ahead shell`. But under `ahead run` at a terminal nearly every batch does, and a batch with a hold could use no stamps. A real build of a quarter of
the workspace had 2% of its guesses stamped, and cost the thread 0.22 s. That is 0.9 s for a full build.

| Option | Verdict |
|---|---|
| Hold the whole directory | A colleague's write to any other file there would wait, and would then keep the job from getting its next hold |
| Put the stamped guesses in the table of holds | Nobody has checked that they are about that directory. A user could hold up the writers of any file. It also keeps a wait for memory for each guess |
| **Keep them in a list for each directory, and search that when somebody changes a file or a name there** | Chosen. A false guess lies in a list in which nobody looks for it. A file's holds are taken out of the list before it moves |

`simulate-stamps` now asks for holds too, and its twins must also wait equally long. For that, the end of a fact's holds had to be independent of the order in which they were added. So a job no longer waits
for its own hold just because a colleague's shorter one came after it.

With holds, a simulated build now costs the thread 0.137 s, against 0.455 before. The real quarter has 85% of its guesses stamped, and costs it 0.13 s.
We planted six faults in the new code, one at a time. The simulator caught four within 200 seeds. The other two concern a file that its own batch moves, and have unit tests.

A false claim under a stamp still counts as a read of any inode, and now until the end of its hold. That can make a colleague's dated batch late, as it could before.

## A round that was waited twice

We had put the small load's slower median down to gathering. But rounds of 4 and 10 ms should add 7 ms, and not 13. The stages in `/metrics` showed entries waiting 4 ms to be shipped, where a blob takes under 1.
A round's entries are too large to ride in etcd. The committer shipped them, committed the round before since that was ready, and slept again. Now it waits up to 6 ms for the blob.

| 400 clients at 60,000 a second on 4 cores, 60 ms away | Median batch, ms | Shipping, ms | Transactions | µs an operation |
|---|---|---|---|---|
| Before: on a quiet machine; on a busy one | 77.2; 80.3 | 3.7; 4.3 | 1,021; 927 | 22.4; 30.3 |
| **Waiting for the blob** | 71.3; 74.2 | 0.4; 0.9 | 1,092; 978 | 20.6; 30.8 |
| That, with rounds of 2 and 7 ms; busy | 69.9 | 0.8 | 1,255 | 30.1 |
| That, with rounds of 2 and 10 ms; busy | 72.7 | 0.9 | 949 | 30.3 |
| No gathering; in between | 67.2 | 0.3 | 2,812 | 44.4 |

Each is one run. So 6 ms came back for nothing. Shorter rounds would gain 2 to 4 more, but at 200,000 a second, where no pause ends a round, they make up to twice the roll calls and two fifths more transactions. We left them.
Committing each blob as soon as it is saved was not built: under builds it would leave no pause between transactions.

**Small messages.** zstd took 17 µs to make 296 bytes into 199, for most answers to the load's fetches. A verdict has 248 bytes, just under the old threshold of 256, and larger numbers push it over.
The threshold is now 512. By those counts it saves 0.2 to 0.3 µs an operation, which no run can tell from noise. In the profile that was left, the largest function had 2.6%: the write buffer's insert.

## Release 0.4.0

`604f9e9e` against `989d9ddd`, in three alternating runs on a quiet machine of 32 cores (AMD EPYC). Processors waited 63, 18 and 5 s for their host with the old servers, and 25, 11 and 11 s with the new. Every answer was right.
The builds are `builds_at_once.py --builds 32 --build-time 0s --full 100 --cold 0 --time 10s --rtt 20ms --threads 8 --holds`. Without holds, earlier commits of this release made 8.1 to 9.2 a second, or 4.3 times as many as `989d9ddd`. That was not timed again.

| | `989d9ddd` | `604f9e9e` |
|---|---|---|
| Builds a second | 1.21, 1.12, 1.18 | 7.70, 7.75, 7.46 |
| Seconds for a build: all servers | 3.19, 3.49, 3.46 | 0.69, 0.68, 0.70 |
| The sequencer's thread | 0.817, 0.863, 0.824 | 0.128, 0.127, 0.132 |
| The acceptance check's real build: all servers | 0.0216, 0.0201, 0.0165 | 0.0114, 0.0126, cut short by our time limit |
| Its busiest thread | 0.0084, 0.0072, 0.0073 | 0.0018, 0.0020, cut short |
| The small load, µs an operation | 42.5, 41.9, 39.9 | 25.0, 24.1, 24.9 |
| Its median batch, ms | 78.7, 75.7, 74.2 | 80.3, 78.7, 78.7 |
| A lone `mkdir`, ms of processor time | 4.34, 4.56, 4.25 | 3.95, 4.04, 4.55 |
| Seconds for a GB | 22.8, 20.8, 21.3 | 15.4, 14.8, 15.0 |
| MB/s | 231, 282, 270 | 336, 358, 352 |

The check's figure for all servers is noisy, since it subtracts their idling: single builds of the new servers cost from 0.5 to 1.9 s. The old servers also did better here than the 0.032 from which the bar was set.
The third run's two finished builds cost the busiest thread 0.23 and 0.20 s, or 0.0023 and 0.0020, so that bar is met only just. The median batch is back from 88 ms, but is still some 3 ms above the old servers'. A lone commit has gained nothing that these runs can show.

## What gained nothing

| Tried | Result |
|---|---|
| etcd with `GOGC=400`, or its database committed each second | 2.2 to 2.4 ms a lone commit, against 2.3 to 2.4 |
| etcd with `GOMAXPROCS=1` | 2.1 ms. Not worth heartbeats that wait behind a snapshot |
| Huge pages for all memory, under builds | 0.72 s a build, against 0.71 |
| Between servers, 256 KiB for each `send` and 512 KiB unsent | The peers' thread 4.1 to 4.3 s a GB, against 3.9 to 4.5 |
| Growing a large message's buffer in fewer steps | Connections 1.2 s a GB either way |

## What stands in the way

**A lone commit, and so a lone build.** etcd and its client take 2.7 to 3.1 ms of a commit, with some 45 context switches, and no setting moves that by more than an eighth. So the floor is 0.7 of 989d9ddd's cost while etcd agrees
on each head. Taking the roll call off a mount's writes would save at most the peers' 0.4 ms, and promise 3 forbids it for a job's. A real build makes about 200 commits, each on cold processor caches:
etcd and the committer were 0.49 s of a half build's 1.33, and peers and blobs 0.19. The aim needs fewer commits, which only the job can choose, at the price of later output.

**The sequencer's thread** has no large part left. Hashing and copying content is 16%, judging writes and creations 24%, encoding rows 10%, passing stamped guesses 8%, and looking ahead for renames 4%.
Merging a file's writes in the job would remove seven mutations in eight.

**An operation of the small load** is now mostly its messages: 9 µs of the 24, or 180 µs a batch. Of that the kernel takes about a quarter, TLS a fifth and zstd a tenth. A fetch costs 160 µs,
of which RocksDB takes a half. A cache of directories' rows would save an estimated 0.8 µs an operation, and sending batches uncompressed too about 0.9, at the cost of slow links. Neither was built: together they do not reach the aim, and builds would gain nothing.

**A GB written.**

| | Now, s | The floor, estimated | |
|---|---|---|---|
| Sending it to two followers | 5.1 to 5.4 | 3 | Four passes of AES, and TCP. The sequencer's server sends on one thread, which by our estimate is 85% busy, and so limits the rate. A thread for each peer would need connections of its own for blobs: a peer's silence is counted on the thread that reads its answers, so that a pause of ours is not taken for theirs |
| etcd and the committer | 2.9 to 3.2 | 0.7 | About one transaction for each batch of 1 MiB. Gathering four would need more than the 4 MiB that a user may have unapplied |
| Three disks' caches | 1.7 to 1.9 | 1.5 | |
| The client's connection, and SHA-256 | 2.3 | 1.5 | |
| Copying into entries and blobs, and applying | 1.7 to 1.9 | 0.5 | Entries are strings, so each hand-over is a copy |

**Compaction** grows with the store: it was 0.26 s a build under 100 builds. Debian's build of RocksDB keeps its assertions, and takes an estimated 0.6 µs for each row that it rewrites.

**The row cache** was not enlarged. A stamped build loads mostly the absent names and inodes that it is about to create, which no cache would hold.
