# The plain mount beside the servers

**The target** is six times local disk at 0 ms, which CephFS reaches by lending clients the right to
cache. We lend nothing, so that an absent client stalls no writer; every call with a path is a round trip.

**The work.** A full build of a tenth of the chip workspace makes 49,000 of them, mostly failed look-ups
along the header search path. The machine was shared and busy (load 7 to 90 on 32 cores), so each figure
is rough, and each is one run unless it says otherwise.

| Seconds | `make -j2` | `make -j32` |
|---|---|---|
| Local disk, load about 15 | 3.8 | 0.48 |
| First version, three servers | 55.9 | 11.4 |
| First version, one server | 21.8 | 4.0 to 4.3 |
| Local disk, load about 70, two runs | 5.6, 7.2 | 1.6, 1.3 |
| Now, three servers, load about 70 | 32.5 | 11.6 |
| Now, one server, load about 70 | 22.1 | 4.9 |

Under the same load that is about 5 and 8 times local with three servers, and 3.4 with one. But load slows
the local build too: against the quieter local figures it is 8.5 and 24, and 5.8 and 10. **We do not claim
the target with three servers.** A farm's jobs should use `ahead run`.

**What helped.**

- A failed look-up took 1.32 ms with three servers and 0.43 ms with one: the difference was etcd's
  linearizable read, with which the sequencer made sure that it still was one. It now asks its peers.
- 32 threads opening files of one folder over 60 ms got 30 files a second. We had asked libfuse for
  parallel look-ups, and believed it; 3.14 accepts the flag and never tells the kernel. We now add it to
  the reply to INIT ourselves, with the flag that spares a GETXATTR for each write.

**What did not.** A FUSE request costs 60 to 80 us on an idle virtual machine and 6 to 20 on a busy one,
so most of it is waking a core. Polling `/dev/fuse` for 60 us before sleeping (the commit "Try polling
/dev/fuse", removed by the next) gave 21.8, 19.9 and 21.9 s against 22.0, 25.7 and 19.0 at `-j2`, and 6.6,
8.1 and 7.2 against 5.4, 6.7 and 7.8 at `-j32`. Nothing that the noise did not explain.

**What is left.** The daemon's profile is a third context switches, and no function of ours stands out. Only
fewer round trips would change the picture. One way, not built: a commit takes milliseconds anyway, so a
server could promise that no write is acknowledged sooner than that after it is sequenced. A client that
has just heard of every sequenced change could then answer from its cache for as long, and no writer would
wait for it.
