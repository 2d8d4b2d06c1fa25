# Real links: loss, congestion control, and a second connection

**The problem.** The lab's link relays bytes and never loses one, so it hides TCP. On separate machines, with 1,500-byte packets,
60 ms and 0.5% loss, a cold build of the 60,000-file workspace at 7a3fd9a took 49.8 s against 15.0 on local disk, in our one run.
Debian's default, CUBIC, halves its window at every loss.

All figures are from four virtual machines: three servers of two cores, and a client of eight. Every machine's default was CUBIC.
The client's speed drifted by a third during the half hour, so each local build was made between the two beside it.

## Congestion control

| Option | Outcome |
|---|---|
| Tell administrators to make BBR the default | It changes every program on the machine, and nothing says when it has been forgotten. |
| **Ask for BBR on our own sockets** | Chosen. The package allows it to programs that are not root, and `ahead doctor` names the end that may not. |
| Many CUBIC connections side by side | Not built. Each carries about 3 Mbit/s at this loss, so a client would need dozens, and a server 100,000. |
| QUIC | Not built. It would cure the next problem too, but replaces the whole transport. |

Connections between servers keep the default: they lose nothing, and BBR's periodic probe for the round trip shrinks the window
to four packets. We did not measure that.

A cold build, until every write is saved, with both changes of this page:

| Round trip, ms | Loss | Local, s | AheadFS, s | Times local |
|---|---|---|---|---|
| 40 | none | 13.6 | 15.7, 15.5 | 1.16, 1.14 |
| 40 | 0.5% | 12.7 | 14.9, 15.6 | 1.18, 1.23 |
| 40 | 2% | 9.7 | 13.5, 12.1 | 1.39, 1.25 |
| 60 | 0.5% | 12.6, 13.2 | 16.2, 15.5 | 1.28, 1.17 |
| 60, at 100 Mbit/s | 0.5% | 13.3 | 17.1, 16.5 | 1.29, 1.25 |
| 80 | none | 9.2 | 12.0, 11.8 | 1.30, 1.27 |
| 80 | 0.5% | 9.6 | 12.7, 12.1 | 1.33, 1.26 |
| 80 | 2% | 10.0 | 13.2, 13.4 | 1.32, 1.34 |

With BBR alone, the row for 60 ms was 16.7 and 16.1 s.

## A verdict behind a download

Both lanes shared one connection, and TCP delivers in order. So whenever a packet of a download was lost, every verdict behind it
waited a round trip more, and with 0.5% loss at 100 Mbit/s some packet is always missing. We timed a `touch` on the mount, again and
again, beside a `cat` of 150 MB, over 60 ms:

| The download came | Median, ms | Slowest tenth | Worst |
|---|---|---|---|
| On the verdicts' connection (one run of 65 calls) | 155 | 215 | 773 |
| On another (seven runs of 150) | 69 to 70 | 71 to 74 | 84 to 621 |

**Our wrong guess:** we expected the old code to lose every time, and it won three runs of four. It already fetched the blocks of large
files from a server chosen at random, and so used a second connection unless it happened to choose the sequencer. The fix was to delete
those two conditions: every bulk fetch now takes the second connection, to whichever server. The worst cases that remain are the loss of
a verdict's own packet, which costs a retransmission timeout.

**Uploads** still share the connection with other jobs' small batches. A job's own verdict must wait for its upload in any case.
