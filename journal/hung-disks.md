# Hung disks, and quicker failovers

**The problem.** [The first version](cluster-failover.md) took 3 to 6 s to give up on a sequencer whose disk had hung, and
an independent audit saw two ordinary failovers take 1.6 and 2.0 s. The bar is 2 s and the aim 0.5, but a server must not
resign merely because its disk is slow or its machine busy.

All figures are from four separate machines of 2 cores, whose network is tunnelled and so slower than a real one. A client
60 ms away wrote and synced files of up to 300 KB from 32 threads. A stall is the longest gap between two of its
acknowledgements. Every gap of over 0.25 s at a fault is listed.

## Not waiting is better than deciding quickly

The wait had been long on purpose, since clients were stalled while the sequencer made sure. Any shorter one would depose
it for one slow sync. The way out was the option that we had rejected before: **a blob counts once any majority holds it**.
The sequencer's own copies may fall 128 MiB behind, and its store has 256 MiB of write buffers. So at first nobody waits for
its disk at all, and the stall that remains is etcd's election, since its member has hung too.

To tell hung from slow, every server syncs a small file about six times a second and reports the count. A disk has hung if
it has finished nothing while another finished three. No times are compared between machines.

| When to resign, if no client waits | |
|---|---|
| After 1.2 s | Built first, because a hung disk also blocks cold reads. With every disk capped below the load, it moved the office once in 40 s, to no gain |
| **After 3.6 s; but after 0.6 s if a commit or a read does wait** | The store notices a read that does not return, with two counters |

A store that is blocked is told from one that is starved of the processor by its thread's processor time, which a busy
machine still advances. The log's thread is then the one that is stuck, so clients are sent away from another.

## What else made failovers slow

We did not see the audit's 2.0 s again, but found two waits in the code that add up to it with one split vote in etcd:

- A follower whose own member lacked the last record asked the silent sequencer's, for 0.6 s, on the very thread that
  should have claimed the office. The first try now takes 0.15 s.
- Any server but the one beside etcd's leader waited 0.9 s before it claimed. It now waits 0.1 s once etcd has a leader.

etcd waits between one and two election timeouts, so it was usually later than our own detector. We built and measured both
settings.

| Seconds, when the sequencer is | Before | Election timeout 300 ms | **200 ms** |
|---|---|---|---|
| killed | 0.56, 0.61, 0.67 | 0.50, 0.51, 0.57, 0.62 | 0.39, 0.42, 0.43, 0.43, 0.44, 0.45, 0.49, 0.52, 0.53, 0.53, 0.55 |
| paused | 0.57, 0.78, 1.12 | 0.59, 0.62, 0.66, 0.95 | 0.50, 0.50, 0.51, 0.52, 0.55, 0.55, 0.56, 0.57, 0.60, 0.62, 0.78 |
| on a frozen file system | 3.26, 3.26, 3.30 | 0.42, 0.43, 0.46, 0.94 | 0.42 to 0.44 in ten, and under 0.25 once |
| cut off, also one way or from the servers only | | 0.62, 0.64, 0.65, 0.68, 0.70, 0.86 | |

So the aim of 0.5 s is met for a hung disk and about met for a kill. It is missed by 0.05 s for a pause, which takes 0.3 s to
notice and the client nearly three round trips to recover from.

With two more writers of 100 MB files saturating the client, gaps of up to 1 s came without any fault. Six faults then gave
0.41 to 1.53 s. After two power losses on all three servers, each with one disk slowed just before, every saved file was
there and `fsck` was clean.

## Needless failovers

| Condition | Failovers |
|---|---|
| 32 processes that compress and write on each 2-core server, for 25 s | None |
| Every disk capped at 40 MiB/s and 1,500 operations, for 25 s | None; gaps of up to 1.7 s during flushes |
| Each sync takes 0.8 s, on the sequencer or on all (`./dev bench hung-disk`, one machine) | None |
| One disk capped at 3 MiB/s, a quarter of the load | It resigned each time, after 4 to 7 s, and no gap was over 0.93 s. We count that as right: its backlog would soon have stalled everybody |

**What remains bad.** With every disk capped at 10 MiB/s, below the load, etcd's syncs outlast its election timeout. Clients
stalled for up to 4.4 s, and for 7.1 s before these changes. Such disks need a longer `failure_timeout`.
