# Following the bottleneck

The load and the final figures are in docs/scale.md. One busy machine proved useless for comparing
anything (four allocator settings gave 207,000 to 313,000 a second while its other load doubled), so
figures are from separate machines unless it says otherwise. Each is one run.

**1. The change stream starved itself.** The first run, on one machine, reached 200,000 a second, but
only 9,600 of 48,000 notices about the header arrived, and 33 million others were dropped. Each new
file changed its folder's time, which was announced to all 2,400 who watched the folder *above*. Any
firm with a /home would meet this. A change of only a folder's names now goes only to its own
watchers: 48,000 of 48,000.

**2. The sequencer's thread.** It took about 75 µs for a batch of 20. The guess was cache misses in
the row cache, which led the profile. But the same logic alone in one thread took 22 µs, and
prefetching a group's rows did not measurably change that (19 to 26 against 23 to 26). The rest was
the company of other threads: a fifth went on waking them, and a fifth on allocating and on freeing
what they had allocated. A *courier* thread now does the waking and freeing when there is much of it.

**3. Overload fed on itself.** Offered 680,000 a second, the servers confirmed 304,000, and one client
got five times as much as another. There were two causes. Clients whose answers were late pinged
every server 40 times a second; with 2,400 of them, that is up to 96,000 pings a second at the
sequencer.
And clients took turns by message, so the 30 doomed batches behind a failed one held up its retry for
30 rounds. Clients now ping their own sequencer twice a second, and doomed batches share a turn.

| Offered 600,000 a second, with the pings mended | Confirmed | Least and most batches of a client |
|---|---|---|
| The first server | 246,000 | 13, 114 |
| Rows loaded by group, courier, shared turns | 453,000 | 64, 108 |
| And jemalloc | 538,000 | 72, 130 |

The three changes in the second row were not measured apart.

**4. One hot folder.** With 600 clients writing to and watching one folder, 99% took 458 ms. The stream
had a budget for each second, and spent it all in the first moments, in front of the verdicts. Now a
folder rests after each message in proportion to its cost, and its changes merge meanwhile: 82 ms.

**5. Twenty million files, all in use, in 3 GiB.** 66,000 a second. Reads were meant to be spread over 16
threads, yet the sequencer's own did nearly all the work. The first guess was the folders above each
inode, which were read one at a time for the permission check. Loading them with the group gave
83,000. The larger cause was the fix in 3: doomed batches counted towards a group's 64 messages, and
there were 4.5 for each real one, so groups were too small to spread. Counting turns, and 128 of them,
gave 133,000, and raised what is confirmed at twice the limit from 396,000 to 519,000 (on other
machines, though). The first is still a miss. What is left is that the sequencer waits for its group's slowest
read; the next step is to load the next group while it judges this one.

**Not tried.** Several sequencers: one has 2.7 times the target. After the sequencer's thread, the
next limit is the one that applies entries to RocksDB, which is 55% busy at 500,000 a second.
