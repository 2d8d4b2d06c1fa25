# Packs

Content is written once, but the targets for speed and processor time are missed. [A second reading](packs-read-again.md) has the bugs that were found later, newer figures, and what is left.
[The manual](../docs/internals/packs.md) says how it works.

## The roofline

One core of an AMD EPYC virtual machine, in seconds for each GB: a copy 0.06, or 0.72 into fresh pages; XXH3 0.28, or 0.06 with AVX-512; SHA-256 0.64; AES-GCM 0.26; TCP over loopback, both ends, 0.91.
Appending and syncing 2 MiB at a time took 2.5 when the pages were new to the machine, and 0.15 with `O_DIRECT`. The disk writes 1,300 to 1,900 MB/s.

So three copies on one disk allow about 500 MB/s. The servers must together hash once (0.64), use the cipher five times (1.3), be five ends of TCP (2.3) and write three times.
That is 4.7 s for each GB with direct writes, and 9 to 10 with buffered ones at the 1.5 to 2 that a server's writers took. The target of ten hash passes, 6.4 s, is out of reach through the page cache.

## The design

The plan was to send chunks by themselves, and log rows that name them. But a large entry already travels as blobs, which are durable on a majority before etcd takes their hashes. Only the store's second copy was waste.
So the blobs are appended to a pack, and the store keeps that file by a hard link.

- No message or entry changes. Moves, backups, catching up and the argument for promise 3 stay as they are.
- The log and the store each drop their own name when they like. With separate chunks, a server that lags would need chunks that its peers have swept.
- The price: a large write keeps its place in the one order, so a bystander still waits behind it. And packs differ between servers, so a new one copies them from a single peer.

One file for each blob would be simpler, but is 12 million files for 24 TB. Live bytes are counted by a scan of the places, and not kept in counters: what is removed then rests on the rows alone.
A place is the value of the chunk's own row, marked by a trailing zero, which no chunk has. So a read is one look-up, and migration is an ordinary put.

## What each change gained

Three servers and the clients on one quiet machine of 32 cores and one disk. A job writes 768 MiB. Medians of three runs, with the range. *Tuned* is the old path with less hashing and copying of blobs, and with [cheaper reads](cheaper-reads.md); its own gain was not measured there.

| | Tuned | Packs | Target |
|---|---|---|---|
| Bytes written for each stored | 1.99 | **1.04** | 1.15 |
| ... on a single server | 1.94 | **1.01** | |
| One writer, MB/s | 204 (201 to 224) | 218 (211 to 236) | about 400 |
| Servers' and etcd's processor, s/GB | 23.0 (22.6 to 24.5) | 20.9 (19.7 to 21.2) | 6.4 |
| ... on a single server | 5.5 | 3.9 | |
| Cold read, MB/s; servers' s/GB | 476; 4.3 | 440; 4.3 | 1,560; 1.3 |
| A wiped server fills, MB/s | 300 (237 to 339) | **539** (516 to 542) | about 1,000 |
| A bystander's slowest 1% of saves, idle and beside the writer, ms | 7; 37 | 8; 33 | twice idle |

We had taken the disk for the limit, and it was not. With one writer, **the client's engine thread is nearly 90% busy**, at 3.3 s for each GB. Four clients of one user were no faster, since the scheduler allows a user 4 MiB of entries on their way.
With four users, the sequencer's one thread for its peers was nearly 90% busy. A second experiment, with fewer idle clients:

| MB/s | One writer | Four users |
|---|---|---|
| Packs | 270 (267 to 271) | 342 (332 to 374) |
| Blobs on a connection and a thread for each follower | 260 (241 to 268) | 402 (345 to 417) |
| Reno between servers, where the machine's default is BBR | 247 (232 to 279) | 345 (332 to 376) |
| Both | 264 (218 to 285) | 405 (368 to 412) |

The second connection won in all six pairs of runs with four users, though the ranges overlap, and a record's shipping went from 32 to 23 ms. **It is removed all the same:** it takes ten more descriptors
for each volume, and two tests of `test_server_descriptors.py` then saw servers stop. Without it both pass, though the one with 24 volumes first ran out of time on a very busy machine, and took 72 of its 115 s alone. Reno gained nothing, and is removed too.
A window of 3 MiB for each client, in place of 8, left the bystander's 33 ms as they were and cut the writer to 133 MB/s, on half as much data.

## Checks

`simulate-packs` found one bug: a reader of an old view, whose chunk had rotted and had also been swept since, was told "absent" and not "damaged". Bugs that we planted, with the seeds that failed:

| Bug | Failed |
|---|---|
| Tables are written before packs | 24 of 24 |
| A condemned pack takes more chunks | 16 of 24 |
| A blob's note is not synced | 9 of 24 |
| The store does not wait for the log's pack | 7 of 24 |
| A pack is removed before the new rows are flushed | 2 of 24 |
| ... or while a view needs it | none at first; 22 of 60 once views were read after each sweep |
| Uncommitted bytes are never collected | none at first; 36 of 60 once a commit was cut short at the end |
| The store's folder is not synced | 0 of 24: RocksDB syncs that folder too |
| A failed `fdatasync` is tried again | 0 of 60, a gap that the second reading closed |

The recorder has a new trial, *bulk*. Its first run, with twenty lanes of it on four busy cores, broke P58: a server was still copying one volume after 150 s. Nothing was lost. The log does not say why. Each round of copying fetched again
every pack that had grown, and the rounds may never have become short. Now a round fetches only the new end, and is logged. The same run then held, as did one with two lanes, losses of power, failed syncs, corrupt reads, wipes and 28 moves. **The cause is not proved.**

With the first of those bugs planted, the trial and losses of power did lose chunks on every server, by their logs. But the recorder had given no verdict when we stopped it after seven minutes.

Tests that damaged `.blob` files now damage packs. `test_content_packs.py` has upgraded a cluster from the programs of a00d642e and of ca719e0c, one server at a time.
