# Following the bottleneck

The load and the final figures are in [docs/scale.md](../docs/scale.md). One busy machine proved useless for comparing
anything (four allocator settings gave 207,000 to 313,000 a second while its other load doubled), so figures are from
separate machines unless it says otherwise. Each is one run.

**1. The change stream starved itself.** The first run, on one machine, reached 200,000 a second, but only 9,600 of
48,000 notices about the header arrived, and 33 million others were dropped. Each new file changed its folder's time,
which was announced to all 2,400 who watched the folder *above*. Any firm with a /home would meet this. A change of only
a folder's names now goes only to its own watchers: 48,000 of 48,000.

**2. The sequencer's thread.** It took about 75 µs for a batch of 20. The guess was cache misses in the row cache, which
led the profile. But the same logic alone in one thread took 22 µs, and prefetching a group's rows did not measurably
change that (19 to 26 against 23 to 26). The rest was the company of other threads: a fifth went on waking them, and a
fifth on allocating and on freeing what they had allocated. A *courier* thread now does the waking and freeing when
there is much of it.

**3. Overload fed on itself.** Offered 680,000 a second, the servers confirmed 304,000, and one client got five times as
much as another. There were two causes. Clients whose answers were late pinged every server 40 times a second; with
2,400 of them, that is up to 96,000 pings a second at the sequencer. And clients took turns by message, so the 30 doomed
batches behind a failed one held up its retry for 30 rounds. Clients now ping their own sequencer twice a second, and
doomed batches share a turn.

| Offered 600,000 a second, with the pings mended | Confirmed | Least and most batches of a client |
|---|---|---|
| The first server | 246,000 | 13, 114 |
| Rows loaded by group, courier, shared turns | 453,000 | 64, 108 |
| And jemalloc | 538,000 | 72, 130 |

The three changes in the second row were not measured apart.

**4. One hot folder.** With 600 clients writing to and watching one folder, 99% took 458 ms. The stream had a budget for
each second, and spent it all in the first moments, in front of the verdicts. Now a folder rests after each message in
proportion to its cost, and its changes merge meanwhile: 82 ms.

**5. Twenty million files, all in use, in 3 GiB.** 66,000 a second. Reads were meant to be spread over 16 threads, yet
the sequencer's own did nearly all the work. The first guess was the folders above each inode, which were read one at a
time for the permission check. Loading them with the group gave 83,000. The larger cause was the fix in 3: doomed
batches counted towards a group's 64 messages, and there were 4.5 for each real one, so groups were too small to spread.
Counting turns, and 128 of them, gave 133,000, and raised what is confirmed at twice the limit from 396,000 to 519,000
(on other machines, though). The first is still a miss. What is left is that the sequencer waits for its group's slowest
read; the next step is to load the next group while it judges this one.

**6. The machines themselves.** A second round, on another day's machines, began with what looked like a halving of the
peak. It was the host: the same program took 36 µs for a batch on one machine and 59 on two others, and some had 40% of
their time stolen. Since then every figure is kept with the machine's stolen time. In a run of ten minutes, a minute
with 3 s stolen from the sequencer had a median of 77 ms, and one with 28 s had 89. This probably also explains the two
elections of the first round, and its 550,000 against 300,000 with more servers; neither came back, so that is not
proved.

**7. More servers.** The other suspect was ours. A client whose answer was late pinged *every* other server 40 times a
second, so with nine servers an overload could bring 770,000 pings a second. It now searches quickly only when its
sequencer does not answer pings either. The sequencer also starts at most one round of confirmation in 2 ms when many
wait.

**8. Doomed batches.** In an overload each client had 32 batches in flight, and every seventh failed, so most of what
the server decrypted and decompressed was thrown away. Verdicts now say when the sequencer is busy, and a stream that
fails keeps three in flight. Offered 600,000 a second, on the same three machines:

| | Confirmed |
|---|---|
| An earlier version, with no fetches; which machine led is not known | 456,000 |
| With fetches on followers, before the narrow window | 342,000 |
| After it, with the same sequencer; other changes came with it. Three times one machine of clients | 572,000 |
| The same, but with 8 million files written and the host busier | 394,000 |

Nine servers went from 178,000 to 366,000, with 7 and 8 and the changes in [server-followers](server-followers.md)
together.

**9. Rows loaded off the sequencer's thread.** As planned in 5: up to six groups now wait for their rows while an
earlier one is judged. With 21 million files in use it gave only 90,000 a second, on slower machines than had given
133,000. The profile showed the thread still inside RocksDB: it read the *content* that goes with a failed verdict, for
one batch in seven. The connection's thread now adds that, which gave 110,000 to 155,000. What is left is the
sequencer's waits for memory: each guess looks up its row and every folder above it, and with 210,000 folders few of
those are in the processor's cache.

**10. What did not help.** Those look-ups take a quarter to a third of the thread even though their rows are prefetched.
Why the prefetch does so little on these virtual machines was not found.

| µs of the sequencer for a batch, at 200,000/s, two runs | Machine A | B | C |
|---|---|---|---|
| Abseil's table | 37, 35 | 61, 59 | 57, 60 |
| A table of our own with one read for each look-up (e3296f9, removed in 141e897) | 40, 40 | 57, 60 | 60, 60 |
| That, and huge pages (`MALLOC_CONF=thp:always`; 130 MB more) | 37, 45 | 49, 51 | 54, 57 |

**11. Still missed.** Ten minutes gave 122 and 196 ms against bars of 110 and 180, and fetches are not why: without them
the same machines were no quicker. Of the 18 ms that a quiet machine adds to the round trip, a round of confirmation
took 2.3, making a parcel durable 2.7 and etcd's transaction 4.3, and each of those must first wait for the one before.
For the occasional stalls of 0.3 s, a probe of `fdatasync` beside the servers saw nothing over 80 ms in five minutes,
but no such stall came in those minutes either.

**The main job** was checked after all this, with one client on one machine and three runs each. The sequencer took 1.24
to 1.32 µs for an operation before and 1.24 to 1.39 after, in batches of 100,000; and 1.64 to 1.71 before and 1.48 to
1.83 after, in batches of 2,000. The whole server's CPU time differed by no more than the runs did.

**Not tried.** Several sequencers: one has three times the target on a quiet machine and about twice on a busy one,
which is then itself 70% busy, so a quicker thread would gain little on 8 cores. Remembering across batches which
folders a user may search would take away half of the look-ups.

The story goes on in [server-latency](server-latency.md).
