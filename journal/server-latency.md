# Where a server's milliseconds went

This goes on from [server-scale](server-scale.md), which left 122 and 196 ms against bars of 110 and 180, a limit of
about 400,000 operations a second, and stalls that nobody could explain. Figures are from separate virtual machines of 8
cores, at 200,000 a second unless it says otherwise. A pair such as 96 / 167 is what 99% of direct operations and 99% of
all took, in ms. Most are single runs of 25 s, and the machines differ by a factor of two, so only large differences
count.

**Was there a regression?** No. The old version (b869b91) and the new took turns on the same three servers, four runs
each, without fetches, which the old one lacks. Medians were 85 to 87 and 84 to 85 ms, and 99% took 102 to 106 and 100
to 104. In one run of each, one machine of clients saw about 200 ms while the other two saw nothing. The old version's
one good run had been a quiet moment.

**Measure first.** Each stage now has a histogram in `/metrics`. A batch spent 23 ms in the sequencer's process: 4.4
being confirmed, 1 queued, 6.2 while its parcel was shipped, 6.1 in etcd, 3.5 being applied, and the rest waiting for
the transaction before. A small program then priced the machines themselves:

| | |
|---|---|
| A round trip between two servers | 2.5 ms, and a write needs three |
| A new file of 96 KiB, synced with its folder; the same, appended to a log | 1.0 to 1.6 ms; 0.6 to 1.1 |
| A read of memory that depends on the last one; one that does not | 200 ns; 16 |

So the disk was never the matter, and a log for parcels was not built.

## Latency

| Change | Result |
|---|---|
| Before | 114 / 188 |
| **Verdicts leave when the log has the entry**, not when the store does. Reads already waited for the store | 96 / 167 |
| Everything inside etcd, with no parcels | 174 to 225 / 234 to 269, and 112 / 177: etcd stalled for up to 190 ms |
| Six processors for etcd, not two | 96 / 164: nothing |
| **Parcels leave while a transaction is in flight**, from 64 KiB | 90 / 157 |
| **From 32 KiB**. Transactions are then small, and take 3.8 ms rather than 5.5 | 87 / 157 |
| From 16 KiB | 87 / 154, for half a core more |

On paper the last change was worth little, and it nearly went untried. The paper left out that etcd gets quicker.

**The stalls** had several causes, and the log now names the stage of any over 150 ms.

- In a run's first seconds, the load's own setting up: a megabyte of small files holds the sequencer for tens of ms, and
  three machines sent theirs at once. Also handshakes, which ran on the threads that send verdicts (150 to 180 ms). They
  now have threads of their own.
- Applying to RocksDB was seen to take 196 and 367 ms, with a large store or in an overload, and 338 ms once in ten
  ordinary minutes. That is the size of the old stalls. Verdicts no longer wait for that.
- Beside a long write, one slow follower held up every confirmation, since the roll call waits for all servers: 21 ms on
  average, and one stall of 0.33 s. That follower also asked for a second copy of each parcel that was still on its way.
  It now waits for the first, and the sequencer asks etcd's majority whenever roll calls average over 6 ms. Always
  asking etcd cost 1.5 to 3 ms more without a long write. The two changes were not measured apart.
- A machine of clients sometimes stalls by itself, as above.

Which of these caused the earlier stalls cannot be known.

**A long write** was thought to empty the processor's caches. It was mostly a queue: up to 8 MiB of its entries stood
before everybody's. In a crowd a client now has one large batch on its way, which took periods of 5 s from 105 to 121 ms
down to 97 to 108. Over the whole 10 GB it was still 143 / 225, because compaction came to take more than a core: every
fourth flush rewrote a level of up to 256 MiB, and bulk content makes flushes frequent. A first level of 32 MiB cut that
to a third, and gave 124 / 200 on another machine (b51b99c). It was removed in df5cf53, because with 21 million files
compaction then took a whole core, where it had taken half. That may have been a mistake: the next run with those files
was no better, and the long write gave 188 / 274. There was no time to alternate the two. What is left is the tunnel,
whose one thread is at 80%, and the sweep, which on a disk of 24 GB runs much of the time. Slowing the sweep would help,
and was not done: it is what keeps a small disk from filling.

## Throughput

| Offered 900,000 to 1,000,000 | Confirmed | The sequencer's µs for a batch, waits for a core included |
|---|---|---|
| Before | 397,000 | 50 |
| Keys hashed on the connection's thread; rows in slabs behind a plain index; a pipeline of prefetches | 470,000 | 43 |
| **The same, with the prefetches really there**, and rows applied in order | 660,000 | 29 |
| Without that order | 610,000, and the store fell behind | 30 |
| The sequencer on a core of its own | 660,000 | 28 |

The second row was a puzzle: the profile showed waits for exactly the lines that had been prefetched. The program held
no such instructions. GCC drops a loop or function that does nothing but `__builtin_prefetch`; an empty `asm volatile`
keeps it. The older code's prefetches had at least partly survived, so that does not explain step 10 of the earlier
entry. Huge pages gave 4% and were not taken, since the first touch of one costs 5 ms on these machines.

Now the whole machine is the limit. For each batch the connections' threads take 52 to 64 µs (the kernel, zstd and TLS),
the sequencer 18 to 24, applying 18 to 24, parcels and fetches about 25, RocksDB's background 13 and loading 10; and the
tunnel's thread is full. Several sequencers on the same machines would divide only the second of those.

**A wrong turn.** With a quicker thread the queue moved to before it, so verdicts stopped saying "busy" and doomed
batches tripled. Making the flag last 200 ms cured that, and took 400 clients from 106 to 350 ms, because one hiccup
narrowed their windows. It now goes by how hard the thread has worked: first in the last tick, which flickered, reopened
the windows and left 410,000 to 480,000 a second; then over the last second, which gave 630,000. A higher priority for
the thread gained nothing.

## A bug: too many connections

10,000 clients dialled again while their first handshakes still waited, two servers ran out of descriptors, and both
stopped, since they could not write `cluster/memory`. Any flood of connections could have done that. A listener now
keeps a reserve, and stops accepting while handshakes wait.

## 21 million files, all in use

From 110,000 to 155,000 a second, the changes above brought it to 200,000, but only just: reading rows takes 1.5 cores,
at 20,000 reads of the disk a second, and the machine is then full. The same code gave a median of 89 ms and 150 for 99%
in one run, and a median of 750 in the next, when the host stole more. Six runs in all ranged up to 2.3 s. These were
tried, and none was shown to help more than the noise:

- loaders that do not displace the thread that woke them (kept);
- evicting rows that were used once before those that come back, and three quarters of the cache for rows (kept: the
  loaders went from 1.76 cores to 1.6);
- a lower priority for compaction, and a higher one for the sequencer.

A cheaper miss is what it needs: a row costs about 15 µs in RocksDB, with a filter and an index to search at each level.

## Ten minutes

After only the first change to latency, ten minutes gave 104 / 177. The final code gave 108 / 181 and 108 / 184, though
it is quicker in its first minutes. It uses more CPU: more parcels take a quarter of a core, and the loaders came to 0.3
or 0.4 where they had taken 0.2. Short runs had shown none of this, since it comes with the store's size. With twice the
cache, one set of servers gave 89 / 154, level from the first minute to the last, and the other 117 / 192. So the cache
was not the cause, and the hosts' speed at the time decides.
