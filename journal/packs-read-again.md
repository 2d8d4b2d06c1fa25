# Packs, read again

[Packs](packs.md) were kept out until they had been read for what they assume. The reading found nine ways to lose time, room or a server. **It missed two ways to lose data**, both from one habit: a row's value may be a chunk or its place, and both are strings.
A test that tried to lose a byte then found a patch merged with a place, as if that were the chunk. A search for the same kind found the reverse: a scan that went on after a failed read gave the chunk in place of its place,
so a collection removed a pack that was still needed. Both are fixed. The simulator had let peers mend anything after a failed read, which hid the second.

## What was found

| Assumption | What broke it | Fix |
|---|---|---|
| A file that was listed for a copy can be linked | A pack's mark could go in between. The loan failed, and the borrower threw away all that it had copied | Marks go under the same lock as packs |
| A full segment of a single server's log is sealed | None was. After a crash the server copied all that it had been sent since its start | Seal it |
| A store stays on its file system | A copy lands beside `cluster`. If the old store and the blobs were on another disk, every flush failed with `EXDEV`, and the store was copied again, for ever | Each store probes for itself; the log's two switches are gone |
| A quarter of the free room is safe to use | Each volume took one, and an upgrade starts them all, on every server at once | Volumes take turns, and copying stops before the disk is full |
| A migration is short | 24 TB takes a day, with no sweep meanwhile | One round at a time |
| One compaction removes the migrated copies | Not if a view is open, or a crash comes just before it. One run of `test_an_earlier_releases_content_moves_to_packs` timed out, which fits that, though it kept no logs | Wait for old views, and go on until replaced copies are gone too |
| A flush comes soon | Not on an idle server, which kept every mended chunk in memory | Sync at 64 MiB |
| The next sweep finds a lost pack | It may be a day away | One reader's mishap has the whole pack repaired, from all peers at once |
| A blob in a pack will commit, unless a failover comes | Not one that arrives after its trimming. Its pack was then copied | It gets a file of its own |

The first would explain the run of the recorder that broke P58 with a copy that never ended: it needs bulk writes during a copy, and starts the copy again. `simulate-packs` shows the race. That it was that run's cause is not proved.

Two tests waited for packs to be as large as a file, and hung in 4 runs of 36: a few kilobytes were patches. Our first guess, trailing zeros, was wrong.

What held:

- **A failed sync of a shared pack.** Syncs take turns on one descriptor, which is open from a write until that is durable, and the first failure sticks. Now a failed sync of the store's folder sticks too.
- **Trimming against the link.** A blob goes only once this server's own store has flushed past it, and a flush links first. If a name went all the same, the flush would fail, and the store be copied.
- **A store that returns to its writer.** Every pack that a store finds at its start is condemned, so no new row points past the end of a shorter copy.
- **The trailing zero that marks a place.** The sequencer strips every chunk that it makes.

## Planted bugs

`simulate-packs` now has a single server's real log, writers that share a sync, syncs that fail only in the log, a second file system, and repair.

| Bug | Seeds that failed |
|---|---|
| A failed sync is tried again | 4 of 60; none before |
| Tables are written before packs | 24 of 24 |
| A single server does not sync its segment | 7 of 24 |
| A failed read counts as "absent" | 1 of 24 |
| A read's checksum is not compared | 3 of 24 |
| A write to a full disk counts as made | 2 of 24 |
| A collection removes a pack before the flush | 6 of 60 |
| The migration erases a chunk before it puts its place | 3 of 24 |
| Trimming removes a pack that an earlier process's blobs need | 31 of 60 |
| A mark goes during a copy | 5 of 40 |
| A store takes places on another file system | 6 of 24 |
| A reader does not report a damaged pack | 1 of 24 |
| Packs that are found at a start are not condemned | 4 of 40; none until each run ended with a store that returns, and flushed it |
| A patch is merged with its base's place | 39 of 40; none until patches held zeros and outweighed their chunk |

The recorder's trial *bulk* held for 3 minutes and 42 faults: 23 moves, losses of power, failed syncs, failed and corrupt reads, a full disk and a wipe. With tables written before packs, it broke P15 23 times after 9 losses of power.

## A third reading, with the real programs

- **The merge with a place** needed a block and its patches in one write to the store, as in a replay. A single server that was killed after 30 small writes to a new block lost it in 4 runs of 4. Every other reader and writer of a chunk's row was then read for this, and none has it.
- **One live chunk with no sound copy ended an upgraded server a second after each start**, because a migration begins with a sweep. Three servers copied each other's stores for ever. Before, there was a `sweep_every` in which to remove the file. That sweep now only warns, and one for a suspect chunk waits for a period.
- A lost pack is noticed only by a reader or the next sweep, which may be a day away. So was a lost blob file.

What held, after the first fix: four writers of 1 byte to 3 MB, with zeros, repeats, truncations and clones, compared with a model and by `fsck`, in ten runs of about 35 s.
They met kills, pauses, wipes, moves, spoiled packs, and upgrades from both releases. In three of them 150 MiB migrated, and 23 losses of power came before that was over, most of them after failed syncs, failed or corrupt reads, or a full disk.
No store then took more than 1.25 times its files' size. The tests that were changed for packs are as strict as they were.

## What each change gained

Three servers and the clients on one machine of 32 cores and one disk, with nothing else running. One file of 768 MiB. Medians of three runs, with the range.
The last column adds three changes: the client's `BlockWriter`, which bears only on reads, and two that bear only on filling and were measured together: slices that are asked for across files, and a copy that is read through on five threads.

| | Without packs | Packs | And the three | Target |
|---|---|---|---|---|
| Bytes written for each stored | 1.97 | 1.04 | 1.04 | 1.15 |
| One writer, MB/s | 178 (167 to 179) | 203 (201 to 207) | 203 (198 to 204) | about 400 |
| ... servers' and etcd's s/GB | 26.8 | 21.0 | 21.1 | 6.4 |
| Cold read in a job, MB/s | 399 (377 to 415) | 368 (364 to 374) | 519 (424 to 527) | 1,560 |
| ... on the mount | 374 (368 to 386) | 370 (359 to 380) | 422 (412 to 451) | |
| ... servers' s/GB | 5.2 | 4.3 | 4.3 | 1.3 |
| A wiped server fills, MB/s | 262 (251 to 266) | 425 (407 to 439) | 492 (487 to 497) | about 1,000 |
| A bystander's slowest 1%, idle and beside the writer, ms | 10; 46 | 11; 38 | 11; 38 | twice idle |
| Small files a second in a job: made; read | 22,500; 43,900 | 21,600; 45,800 | 23,000; 46,900 | no slower |
| ... made on the mount | 116 (113 to 117) | 121 (118 to 129) | 105 (103 to 125) | no slower |
| `ahead-lab load`, 1,200 clients: confirmed of 200,000 a second, in its first 5 s | 191,000 (126,000 to 193,000) | | 195,000 (188,000 to 195,000) | no slower |

**A wrong guess.** We had taken the client's busy engine thread for what bounds one writer. The last column also has an upload's blocks cached on other threads, and is no faster. That change is removed.

The [roofline](packs.md#the-roofline) leaves out etcd, which commits one record of 1 MiB after another. A profile on a busy machine gave, in seconds for each GB: writing and syncing packs and their notes 5.5, the links between servers 5,
etcd about 4 beyond its idling, applying 2.3, the client's connection 1.2, and hashing 1. So 6.4 needs direct writes, records of many megabytes and fewer copies, all three. Direct writes were not built: they change
the path that durability rests on, and take fresh files out of the servers' page cache.

## A cache that is a third of the working set

[The sweep fetched the wrong folders](cheaper-reads.md), and stopped. `ReadingOrder` now notices three misses in a row in subfolders that follow each other by name, by number or by inode, and fetches the next ones: 512 KiB, doubling up to a quarter of the cache.
With 30,000 files in 300 folders, 10 MiB of cache and 60 ms, on a busy machine, passes take 9.2, 5.4 and 5.8 s, with 33, 25 and 24 misses. They took 23 to 31 s, and a large, empty cache took 8.9 in the same run.
The test's 150 folders cost 13 to 16 misses, and 147 without it. A reader in the order of `readdir`, such as `find` or `tar`, gains nothing: each job has an order of its own.

## Left to do

1. A sweep reads every inode and place, and a collection every place. A sweep waits until a quarter of the store has been written, so its cost follows the writes, but one also comes each day. To cost only what has died, chunks need counts of references, and a wrong count would lose data on every server alike.
2. A volume is copied from one peer. All of a server's links to its peers share one thread, so a second source should gain nothing until they do not.
3. A long write keeps its place in the one order, and a bystander waits behind it.
4. The client decrypts on the engine's thread.
5. The recorder's clusters begin at the newest version, so it never meets a migration. The simulator and `test_content_packs.py` do.
6. A store of 100 GB. The largest so far is 4.5 GiB with 1.2 million files, on a single server of a busy machine. Its memory reached 1,334 MiB, and it served again 1.3 s after a kill.
