# A crowd gets in, and a server dies at peak

**The question for separate machines.** On one machine 10,000 clients' own half of 30,000 handshakes starves the servers' half, and the backlog of a failover at
200,000 operations a second has no spare cores to be worked off on. How long do both take when three servers of 8 cores have their machines to themselves? Three
machines of clients are the fewest that have the descriptors.

**The second question.** One machine of 32 cores is full at about 600,000 a second. What do fifteen servers in five groups sustain, and which thread stops them?

The results are in [scale-runs](scale-runs.md#release-03). The separate machines took 53 core-hours, in five sittings.

## A crowd

A handshake took a server 6 ms, most of it for P-384, which the system's OpenSSL preferred. And a client dialled again after 3 s in the queue. Now X25519 is named first, and a handshake whose TCP has
connected gets 20 s. The two were not measured apart: together 10,002 clients were in after 3.9 s. The old programs were tried only on one machine, where most gave up after a minute. On four cores of a busy machine, shared with the clients, the new ones gave up too.

**The 20 s also fell on a handshake that was lost**, as a second reading found. With the first connection's packets dropped once it had connected, and the link well again at once, a client's first write took 20.1 s, against 3.1 before.
A busy server's kernel acknowledges what waits for it, so a dialler now sets `TCP_USER_TIMEOUT` until it is open, and that write takes 3.8 s. The lost connection is replaced and not added to, which should cost a crowd nothing; the crowd was not measured again.
The lab's own cuts lose no bytes, so they never met this.

**With volumes that was not enough: none of ten loads got in.** Each link asks the first group where its volume is. One thread there shook hands with all who asked, and each of them kept that connection,
and polled it every 25 ms, until it had reached its volume. The first group ran out of its 20,000 descriptors. Those handshakes now have a pool of threads, and a link hangs up on whoever sends it on. Then they were in after 19.7 s.

| Not built | Why |
|---|---|
| Resumed sessions | A crowd's first dials have no ticket, and a failover needs no handshake. It would save one connection in four, and need its own checks of revocation and expiry |
| Dialling one server only, or dropping the idle connections to the first group | Those connections are why a failover needs no handshake. Without them it would be a crowd of 3.9 s |

The load's relay took three descriptors for each connection. It now delays messages in the process. A server so sees a handshake one round trip shorter than a real one; the runs on separate machines had a real delay.

## A failover

| Cause | How we knew | Change |
|---|---|---|
| Clients without a sequencer pinged each survivor every 25 ms, 96,000 times a second in all | Reading | A follower answers the last ping again when it takes office |
| The new sequencer's thread spent 60% of its time in the kernel | A profile. Its three tables of reads are 96 MiB of untouched pages. Each page was read first, which maps the page of zeros, and then written, which interrupts every core | Write first, and use huge pages for a crowd |
| Late clients pinged it as often as they sent batches, and left it their fetches for 10 s | The same profile | One ping a second, and 2.4 s |

| Slowest batch after a kill, s | |
|---|---|
| One quiet machine of 32 cores, three runs each: before | 3.1, 3.5, 4.2; stalls of 0.75 to 0.87 |
| ... with all three changes, and the cheaper load | 1.18, 1.33, 1.46; stalls of 0.46 to 0.66 |
| Separate machines, with the first change only | 5.0, and 8.5 while it was profiled |
| Others, with all three and huge pages throughout | 2.2 |
| Others again, of which up to 24% was stolen, and which managed only 165,000 a second before the fault: the first change only | 8.8 |
| ... and with the third, and the tables in a shared mapping, which has no page of zeros | 14.2. Another server took over, so the two do not compare |

The shared mapping still took 24,576 faults, and was replaced. So the changes were not measured apart on equal machines.

**The floor of 0.7 s** has 0.35 s of waiting out holds, counted from the claim. They could be counted from the predecessor's last confirmation, which is 0.3 s earlier. A successor knows when it last answered a roll call,
but a confirmation through etcd leaves no trace. Giving it one needs a new format and a model in the simulator, and was not built.

**A slow disk is the worst case.** At 200 operations a second its member lost etcd's leadership, was handed it back, and lost it again, every two seconds, and each election stalled commits. A server now hands it to the same sequencer at most once a minute;
that was not measured again. Nine seconds into the fault commits stopped for up to 2.9 s at a time, which fits the sequencer's own blobs being 128 MiB behind. It should resign sooner. A rule for that which spares three servers on one overloaded disk was not found.

## The cost of an operation

The profile is flat. On one quiet machine of 32 cores, at 200,000 a second, in µs for three servers with etcd:

| | Three runs | |
|---|---|---|
| Before | 42.2, 43.6, 44.7 | |
| One `recv` for a small message, TLS's buffer from the thread's own cache, readers woken one at a time, and the tables in huge pages | 39.4, 42.0, 42.5 | Kept. Not measured apart, and barely outside the noise |
| That, with RocksDB's row cache and its hints for inserts | 36.7, 40.0, 41.3 | Not kept: 5%, for a cache that is outside `cache_size` and that the tests of damaged disks do not know |
| That, with `MALLOC_CONF=thp:always` instead | 36.5, 38.3, 39.2 | In the server's unit. It takes 100 to 170 MB more, which a lab's many servers should not pay. Never give it to daemons: 500 took 30 GB, against 5 |

Halving it needs changes of design. A follower could take sorted tables instead of inserting every row (20%). Small fetches could be answered from a cache of rows, and not by some seven look-ups in a RocksDB that Debian builds with its assertions (12%).
**etcd is not the limit:** it has 11%, and took a third of a core at 1.5 million a second, against half at 1 million.

## What to press on

The new messages only say where to ask. The one thing that a client believes on their word is the follower's `held` time, which it takes off a round trip that bounds its clock's error, and only up to 2 s.

The recorder held for three minutes with seed 22: 21,287 operations, 144 faults and no finding.

## With packs

**The question for separate machines.** Packs changed how a server keeps its blobs, and a dialler now gives up on a handshake that is not acknowledged. Did either cost the crowd or the failover anything? The same six machines are the fewest that can tell.

**The crowd is as it was, and the failover got no clean run.** That took 19 core-hours, at `d8a8f390`. No answer was wrong.

10,002 clients were in after 5.7 s, and after 4.8 s. The second time they then had 197,000 operations a second confirmed. The first time, on the sequencer of the first row below, only 111,000.
Each machine dialled once it had made its files, so they began up to 0.4 s apart.

We killed the sequencer six times, and replaced two servers' machines in search of quieter hosts. Each time the backlog lasted until the load ended, 15 s after the kill.

| Stolen from the sequencer by its host | ... from its successor | Behind before the kill | Stall, s | Slowest batch, s |
|---|---|---|---|---|
| 59% | Not measured | Yes | 0.87 | 24.6 |
| 41% | Not measured | Yes | 0.64 | 11.8 |
| 3% | Not measured | No | 0.65 | 10.6 |
| 3% | 53% | No | 1.07 | 24.4 |
| 48% | 0% | Yes | 0.60 | 12.7 |
| 18% | 0% | Yes | 0.57 | 12.7 |

In the two runs that kept up at first, an operation cost 34 to 35 µs, against 31 to 33 before. The two successors that lost nothing to their hosts confirmed only 200,000 to 220,000 a second, against 280,000 before.
**We did not run the older programs on these machines,** so that may be the machines or the programs.

One quiet machine of 32 cores shows no change. Three runs of `bench/peak_failover.py` at `b55def90` gave 37.8, 39.0 and 41.2 µs, stalls of 0.67, 0.53 and 0.49 s, slowest batches of 1.27, 1.44 and 1.21 s, and backlogs of 1.5, 1.5 and 1.25 s.
So with cores to spare only the stall misses its bar, by up to 0.17 s, and [its floor](#a-failover) is above that bar. Without them no bar is met.

A paused or cut-off sequencer, a slow disk and the fifteen servers were not run again. The standby site is not built: only [the differences of snapshots](snapshot-differences.md) that would feed it are.
