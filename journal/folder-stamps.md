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
| Leave covered guesses off the wire | At most their 1.3 of the 3.5 MB that a recorded build of 20 blocks sends before compression, which makes 0.7 MB of the whole. The servers' decoding, about 0.04 s a build | A round trip more before each rollback, and the batches behind are sent again. The servers no longer know which files were read. Not built |
| Count a stamp as a read of the whole directory | 0.01 s a build | A colleague's edit of any other file there is restamped or late, and so rolls back more than before |
| Keep the reads in a list for each directory, until somebody changes it | | Chosen. Most lists are never looked at. One that is 30 s old, or 1 s old under 64 MiB of them, becomes a read of the whole directory |

So twin sequencers, with and without stamps, must agree byte for byte, and `simulate-stamps` checks that. They agreed on 12,000 seeds. Two of the first 3,000 had differed in a private mark, and the cause
was not a stamp: `ReadTimes` rounds up by under a microsecond, by the order in which it is told. The simulator's times are now whole microseconds.

## What each change gained

`bench/builds_at_once.py --builds 12 --build-time 0s --full 100 --cold 0`, one run each on a machine with a load average of 160. Processor seconds for a build of 460,000 steps.

| | The sequencer's thread | All three servers |
|---|---|---|
| Before | 0.48 | 2.23 |
| Prefetching 16 to 32 steps ahead within a batch, and huge pages by steps; not taken apart | 0.41 | 1.90 |
| And stamps | 0.22 | 1.67 |

The row cache was not enlarged. A stamped build needs its directories' rows and its outputs', about a tenth of what it did.

## What failed

A window of 2 after a reconnect, growing with each pass, was written and taken out again unmeasured. A busy sequencer already holds a client to 3 after a wrong guess, and an earlier trial of a fixed window confirmed no more.
