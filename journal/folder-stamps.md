# One stamp for a directory's guesses

**The problem.** A full build sends half a million guesses. The sequencer's one thread looked up a row for each, and noted each in a table of reads, and both are waits for memory. That limited a volume to
about one full build a second. The rows also filled the row cache, which held 30 workspaces, and a new sequencer had to read them all from disk.

## The stamp

A stamp is a directory's `content_version` and the sum of its files' versions. Versions only rise, and a cache holds only saved state, so equal sums mean equal versions.

| What a stamp could be | Verdict |
|---|---|
| A counter that the servers raise, and send with listings | The client must then prove that its cache of that directory is exactly as of that count, through every notification, verdict, eviction and restart. Not built |
| A sum of hashes of the files | The client works it out by itself, but it is only probably right, and a colleague can steer it |
| A sum of versions | Chosen. The client works it out from its cache for each batch, remembers nothing, and it is exact |

**Upkeep.** `StateCache::try_keep` compares each changed inode with what it was, so no writer can forget the sum. The sum has a row of its own, of about 15 bytes. In the directory's row it would be free at a creation,
but a look-up there would wait until a colleague's upload was saved, and every snapshot and incremental backup would take the directory again. A build writes about 2,000 such rows beside 15,000 others.

**Hard links.** A file counts in each directory that names it. With a ninth link, its directories lose their sums, so no write changes more than eight. A directory with over 4,096 names has none either.
The first idea was to leave linked files out of the sum, as read leases do. That is wrong: a new link then lowers a sum, and a write beside it can bring it back.
A directory with no sum, as each has after an upgrade, is added up at a tick once a client has stamped it. Its names pass by the stamp from the start.

**Private files.** A read of another job's private file must clear its mark, and a stamp reads no file. So the row counts the private files of each job, and the stamp is not used while another has any.

## The same verdict, always

The guesses stay in the batch, each with the number of its stamp. A stamp that has moved costs one more round of prefetching, and its guesses are then checked one by one.

| | Gain | Cost |
|---|---|---|
| Leave covered guesses off the wire | At most their 1.3 of the 3.5 MB that a recorded build of 20 blocks sends before compression, which makes 0.7 MB of the whole. The servers' decoding, by our estimate 0.04 s a build | A round trip more before each rollback, and the batches behind are sent again. The servers no longer know which files were read. Not built |
| Count a stamp as a read of the whole directory | An estimated 0.01 s a build | A colleague's edit of any other file there is restamped or late, and so rolls back more than before |
| Keep the reads in a list for each directory, until somebody changes it | | Chosen. Most lists are never looked at. One that is 30 s old, or 1 s old under 64 MiB of them, becomes a read of the whole directory |

So twin sequencers, with and without stamps, must agree byte for byte, and `simulate-stamps` checks that. They agreed on 12,000 seeds. Two of the first 3,000 had differed in a private mark, and the cause
was not a stamp: `ReadTimes` rounds up by under a microsecond, by the order in which it is told. The simulator's times are now whole microseconds.

## Where the time goes

On a quiet machine of 32 cores, which ran three servers and the load. 989d9ddd and 7a07f5ed took turns, three runs each, so the second has the stamps but not the log of blobs.

    bench/builds_at_once.py BIN --builds 32 --build-time 0s --full 100 --cold 0 --time 10s --rtt 20ms --threads 8

| One volume, saturated | 989d9ddd | 7a07f5ed | The limit |
|---|---|---|---|
| Full builds a second | 2.06, 2.11, 2.37 | 6.42, 6.65, 6.85 | About 20 |
| The typical batch, ms | 321, 369, 369 | 108, 110, 115 | 21 with no queue |
| The slowest 1%, ms | 783, 814, 847 | 269, 285, 291 | |
| Processor seconds for a build: all three servers | 2.33, 2.62, 2.74 | 1.19, 1.19, 1.26 | About 0.2 |
| The sequencer's thread | 0.41, 0.46, 0.47 | 0.14, 0.15, 0.15 | About 0.05 |
| Loading rows for it | 0.55 to 0.65 | 0.045 | 0 |
| etcd, blobs, peers and the committer | 0.75 to 0.87 | 0.46 to 0.53 | |
| Applying, flushing and compacting rows | 0.51 to 0.60 | 0.43 | |
| Connections | 0.08 to 0.09 | 0.075 | |

The limits are counted, not measured. For the thread: 460,000 steps decoded once at 10 ns, 27,000 mutations at 1 µs, 11 MB hashed at 1.5 GB/s, and 15,000 rows encoded at 0.3 µs.
For all servers, add those rows three times at 0.4 µs, and 11 MB compressed, encrypted twice and written three times at about 0.1 s.

The thread is 96 to 98% busy before and after, so the slowest batches are those that queue for it. The compaction includes that of the checkouts, which end just before the builds begin.

| Other measures | 989d9ddd | 7a07f5ed | The aim |
|---|---|---|---|
| One real warm build, over its processor time on local disk: the busiest thread | 0.0064, 0.0068, 0.0076 | 0.0031, 0.0031, 0.0032 | 0.0021, missed |
| The same, all servers | 0.0208, 0.0219, 0.0232 | 0.0143, 0.0184, 0.0189 | 0.010, missed |
| 100 builds of 18 s in one volume, mixed, 60 ms away; one run | Needs twice its limit | A full build 18.2 s; batches 82 ms, slowest 1% 196 ms | Within 10% |
| 70 such builds, and the sequencer is killed; one run | | Stall 0.52 s, slowest batch 1.0 s, backlog for 1 s | 0.5, 1.5, 3 |

**Each change by itself.** With `--no-stamps`, one run gave 2.5 builds a second and 0.39 s on the thread. So prefetching within a batch, huge pages and cheaper decoding gain at most a sixth together, and were not taken apart.
Stamps gain the rest. The row cache was not enlarged: 32 workspaces overflowed it, which is the loading above, and a stamped build reads only its directories' rows and its outputs'.

**What stands in the way.**

- The thread is still the limit of a volume, and no part of it is over an eighth. In a profile before the last tuning, decoding the steps twice took 11%, the tables of reads 14%, and finding rows 10%. Most of the rest is spread
  over 23,000 small writes, each of which is planned, timed and checked by itself. Merging a file's writes in the job would remove seven in eight.
- A lone real build costs the thread 0.32 s, twice what one of a crowd does. We did not find out why. Its batches are smaller, and it meets cold processor caches at each.
- RocksDB is now a third of all. Keeping new rows in a table and ingesting them as sorted files was not built.
- Guesses about another volume carry no stamps to it.

## What failed

A window of 2 after a reconnect, growing with each pass, was written and taken out again unmeasured. A busy sequencer already holds a client to 3 after a wrong guess, and an earlier trial of a fixed window confirmed no more.
