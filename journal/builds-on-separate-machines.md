# Builds, and the firm's load, on separate machines

**The questions.** Neither has been asked of the servers that have [stamps](folder-stamps.md) and [the log of blobs](blob-log.md).

1. Does a real build stay within 10% of its time alone beside 100 others in its volume, and beside 200 on three servers of 8 cores? On one machine of 32 cores the three servers take 24,
   which leaves 8 for both the real build and the load, so the build would wait for its own processors. The fewest machines that can tell are three servers, one for the real build and two for the load.
2. Do fifteen servers of 8 cores confirm 2,000,000 operations a second from 10,000 clients for five minutes with no backlog, and if not, how many? One machine is full at about 400,000.
3. What does a kill of the sequencer cost at 70% of the limit, under either load, when the survivors share neither a disk nor a memory bus? The first six machines can tell.

**The answers.** 200 builds fit three servers, but 100 fill a volume's sequencer. Fifteen servers held 800,000 a second, and kept up with 1,500,000 only on average. A kill missed its bars. No answer was wrong.

All runs are of `ceab3854`, on virtual machines of 8 cores (AMD EPYC), and none is left out. *Steal* is the part of the processor time that a machine asked for which its host withheld. It changed from minute to minute,
so we gave up looking for quiet hosts after replacing one machine. The load was kept going only as long as 24 GB of disk allowed. It all took 129 core-hours. [scale.md](../docs/scale.md) has the commands.

## A real build among others

Times are in seconds, in `ahead shell` and under `ahead run` in turn. On local disk the build took 15.4 and 12.2.

| Load | Steal on the servers, the real build's sequencer first | Alone, before | Among the others | Alone, after | 99% of simulated batches |
|---|---|---|---|---|---|
| 100 in one volume, 115 s | 34, 20, 25% | 15.1, 14.6, 13.0, 15.2, 14.7, 12.8 | 51.0, 51.8 | 14.3, 14.0, 14.2, 14.7, 14.6, 13.9 | 11 |
| The same, 128 s, on the quietest server | 11, 32, 32% | 12.3, 11.8 | 11.1, 12.0, 12.0, 12.5, 32.1, 18.6 | 12.8, 13.3 | 4.4 |
| 200 in three volumes, 105 s | 8, 7, 15% | Not timed | 14.7, 14.1, 14.6, 15.4, 15.6, 15.6 | 15.0, 15.4 | 7.9 |

Against the medians of all the builds alone, 14.3 and 14.0, those beside 200 took 3 and 10% longer. Some of the simulated ones fell 10 s behind, and we did not record in which volume.

**We had guessed 80 to 140 builds for a volume,** from 0.11 s of the sequencer's thread for each. That was 32 workspaces for ten seconds. Here it was 0.17 s, and 100 builds of 18 s need 94% of the thread.
The second run began to fall behind after a minute. We think that the row cache had filled by then, but did not show it. Once batches queue, each edit of a header costs a build all that it has sent since:
the clients sent about four batches for each that passed in the first run, and two in the second. A real build suffers more than a simulated one, since it also waits for verdicts.

A profile of the thread at the end of the second run was flat. The tables of reads had 11%, finding and warming rows 13%, stamps with their hash table 6%, and holds 3%.
**The floor** is [about 0.05 s a build](folder-stamps.md), and the next step towards it is to merge a file's writes in the job. Until then a volume is good for about 70.

## A kill at 70% of the limit

The small load's limit in one volume was 313,000 a second with 28% steal, and 379,000 with 17%. At 200,000, with 33%, the median batch took 108 ms. We took the limit of builds to be 100.
The victim was the quietest server, and also held etcd's leadership and the root volume. Times are in seconds.

| Load | Steal on the successor | It took office after | Stall | Slowest batch | Backlog gone |
|---|---|---|---|---|---|
| Small, 265,000 a second | 19% | 0.40 | 0.87 | 2.4 | 3.9 |
| | 39% | 0.30 | 1.05 | 9.3 | 15, once the load had ended |
| | 32% | 0.59 | 1.12 | 3.7 | 8.8 |
| 70 builds | 15% | 0.37 | 0.73 | 1.4 | 2.4 |
| | 24%, and 56% on the other | 0.63 | 1.17 | 3.1 | 8.6 |
| | 8% | 0.28 | 0.72 | 1.7 | 2.9 |

The backlog follows the steal. With 39% the successor confirmed under nine tenths of what was offered, so for it the load was over the limit. Three things lengthen the stall beyond [its floor of 0.5 s](failover-at-peak.md):

- Under the small load, the first confirmations took 0.27 to 0.38 s in every run, and once a survivor fell silent. We think that the roll call queued in the tunnel behind 2,400 clients' repeated batches. Under builds it happened once, and took 0.18 s.
- A volume prefers its own order of servers, so its successor may wait 0.1 s for its place, and need not be beside etcd's leader. `peak_failover.py` uses the root volume, which does neither.
- In two runs both survivors claimed the root volume, 0.2 s apart, and etcd's leadership then moved to the second. That stopped all commits for 0.2 s more, about 1.5 s after the kill. We did not find why the second claimed.

A shorter `failure_timeout` would bring the stall down, and we left it: at today's 0.3 s, busy servers here already took each other for silent now and then.

## Fifteen servers

| Offered a second, in the order of the runs | Confirmed | Backlog, s: median; largest | Seconds with over 0.5 s of it | Slowest batch, s | Cores of a server: busy; ours; stolen |
|---|---|---|---|---|---|
| 2,000,000 for 20 s | 1,802,000 | 1.1; 2.0 | 23, with the draining | 17 | 3.6 to 4.9; 2.3 to 3.2; 0.1 to 2.8 |
| 1,500,000 for 300 s | 1,498,000 | 0.62; 1.9 | 194 | 47 | 3.8 to 4.6; 2.3 to 3.0; 0.3 to 1.3 |
| 1,200,000 for 300 s | 1,197,000 | 0.44; 2.2 | 131 | 49 | 3.8 to 4.5; 2.3 to 2.9; 0.2 to 1.3 |
| 800,000 for 300 s | 799,000 | 0.14; 0.24 | 0 | 3.5 | 3.2 to 3.9; 1.9 to 2.5; 0.1 to 1.2 |
| 1,000,000 for 300 s | 999,000 | 0.18; 1.6 | 50 | 26 | 2.9 to 4.0; 1.8 to 2.5; 0.2 to 2.5 |

The first four shared one store. The last had a new one, and its clients dialled at once, and were in after 8.5 to 12 s. Its one backlog began when the servers of one group kept taking each other for silent,
and had gone 90 s into the run. [Release 0.3](scale-runs.md#release-03) confirmed about 1,500,000 of 2,000,000, and had a backlog of 2.6 s at 1,100,000, but on other machines, so the two do not compare.

**We had expected processors to be the limit, as they were then.** But an operation cost 23 µs at the highest rate, so 2,000,000 a second would take 3.1 of each server's eight cores, and no sequencer's thread was over 52% busy.
In ten seconds at 1,200,000 the tunnel's one thread was 63 to 85% busy on every server. A roll call took 5 to 7 ms in two groups, and 14 to 56 in the other three, and a batch's whole stay 36 to 129 ms.
Hosts stole up to half of a machine of clients too, and that machine's clients then fell furthest behind.

A slow round trip becomes a backlog because one batch in seven fails, and takes those behind it along. So a client passes about seven batches in a round trip, and needs 6 a second at 1,200,000.
We think that this is why single clients waited for 49 s while the whole was only 2 s behind.

**The floor** by processors alone is over 2,000,000. We could not show it: that needs a network that is not a thread on the same machine. Fewer packets would help on these machines, as by packing the answers to checks between volumes, and was not built.
