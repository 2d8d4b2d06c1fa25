# The plain mount beside the servers

**The target** is six times local disk at 0 ms, which CephFS reaches by lending clients the right to cache. At first we
lent nothing, so that an absent client would stall no writer; every call with a path was a round trip.
[Assurances](#assurances) changed that.

**The work.** A full build of a tenth of the chip workspace makes 49,000 such calls, mostly failed look-ups along the
header search path. The machine was shared and busy (load 7 to 90 on 32 cores), so each figure is rough, and each is one
run unless it says otherwise.

| Seconds | `make -j2` | `make -j32` |
|---|---|---|
| Local disk, load about 15 | 3.8 | 0.48 |
| First version, three servers | 55.9 | 11.4 |
| First version, one server | 21.8 | 4.0 to 4.3 |
| Local disk, load about 70, two runs | 5.6, 7.2 | 1.6, 1.3 |
| Second version, three servers, load about 70 | 32.5 | 11.6 |
| Second version, one server, load about 70 | 22.1 | 4.9 |

Under the same load that is about 5 and 8 times local with three servers, and 3.4 with one. But load slows the local
build too: against the quieter local figures it is 8.5 and 24, and 5.8 and 10. So with three servers the second version
missed the target.

**What helped.**

- A failed look-up took 1.32 ms with three servers and 0.43 ms with one: the difference was etcd's linearizable read,
  with which the sequencer made sure that it still was one. It now asks its peers.
- 32 threads opening files of one folder over 60 ms got 30 files a second. We had asked libfuse for parallel look-ups,
  and believed it; 3.14 accepts the flag and never tells the kernel. We now add it to the reply to INIT ourselves, with
  the flag that spares a GETXATTR for each write.

**What did not.** A FUSE request costs 60 to 80 us on an idle virtual machine and 6 to 20 on a busy one, so most of it
is waking a core. Polling `/dev/fuse` for 60 us before sleeping (the commit "Try polling /dev/fuse", removed by the
next) gave 21.8, 19.9 and 21.9 s against 22.0, 25.7 and 19.0 at `-j2`, and 6.6, 8.1 and 7.2 against 5.4, 6.7 and 7.8 at
`-j32`. Nothing that the noise did not explain.

## Assurances

On a quiet machine the second version took 21.6 times local at `-j32` (13.1 s) and 16.0 at `-j8`. The daemon's profile
was a third context switches, and no function stood out. In one build the daemon used 10 s of processor time and the
servers 15, to confirm some 65,000 calls one by one. Only fewer round trips could help.

| Option | |
|---|---|
| Leases that are called back, as in CephFS | Its writer waited 63 s for a client that was cut off |
| Delay every commit by a few ms, and tell clients of every change | Slows the whole firm, and tells users of files that they may not see |
| Let the kernel cache names for those few ms | It starts its timer when the caller wakes, which may be any time later |
| **Promise each busy client 10 ms for the inodes that it uses, and hold back only an entry that changes one** | Built |

The entry is held before the log, which is the one place that verdicts, followers and the change stream all come after.
Inodes that changed in the last second are not asked for, or a build would wait 10 ms for each file that it makes in its
own output folder.

Reading the sequencer for this showed another cost. A client's verdicts left in the order of its batches, so a look-up
waited for the commit of any write that another process on that client had sent before it. They now keep their order
only within a stream.

| Quiet machine, three servers | Local, s | Before | With both |
|---|---|---|---|
| `-j32` | 0.56 to 0.61 | 13.1 (two runs) | 4.87 (4.75 to 5.11) |
| `-j8`, one run | 1.39 to 1.46 | 23.4 | 7.73 |

That is 5.6 times local at `-j8`, and **8.7 at `-j32`, which misses the bar**. The build now sends 7,000 batches, but
still makes 240,000 FUSE requests: 150,000 look-ups, since the kernel asks for each name of each path, 40,000 GETATTRs,
and 10,000 each of opens, flushes and releases. The daemon's time goes on sleeping and waking for them (40%) and on
looking at its callers in `/proc` (16%).

## Thirty-two cores

On 14 cores the daemon took 4 to 7 s of processor time for those requests. On 32 it took 36, nine tenths of it in the
kernel. As we read it, the kernel wakes a waiting thread for each request while it holds the mount's one lock, and
waking an idle core of a virtual machine takes some 20 us: 240,000 times that is the whole build. With 64 idle threads
there was always one to wake. So now only a few wait in the kernel, and the rest on a semaphore (`mount/reception.h`).
Nothing spins.

| Threads that may wait in the kernel; three runs each, local disk 0.53 s | `-j32`, s | The daemon's processor time, s |
|---|---|---|
| All, as before | 4.60, 4.60, 4.61 | 36 |
| 4 | 3.52, 3.66, 3.62 | 13 |
| **2** | 3.39, 3.54, 3.65 | 12 |
| 1 | 3.80, 3.76, 3.77 | 12 |

That left 7,300 calls that no assurance covered, at 2.5 ms each. The build makes `out` in the top folder, through which
every header's path goes, so that folder was not asked for in the first second. Asking for everything sooner would hold
up more writers, and the whole log with them. Sparing a client its own assurances would need it to void them before each
change, for inodes that it cannot all name. So a folder or file that had been assured, and has changed once, is asked
for again after 30 ms; if that holds up a second writer, it waits its second.

`./dev bench plain-mount`, three times three runs, alternating: 8.10, 8.20 and 8.33 times local before, and **5.38, 5.40
and 5.36** after.

## The daemon's time for a GB written

It was 6 to 8 s, and is now 4.2 to 4.4 on a busy machine, where the bar is 3. A profile of 512 MiB of random bytes is flat.

| Share | Step |
|---|---|
| 19% | SHA-256 of each block |
| 18% | The spool: its checksum, and making, writing and removing its files |
| 15% | TLS and the socket |
| 8% | The cache |
| 7% | zstd, which finds nothing to save |
| 5% | Reading `/dev/fuse` |
| 22% | Copies and their page faults: into the queue, the batch, its message, the frame and the cache's blocks |

All but the last row come to about 3 s. So the bar needs a write to stay in one buffer from `/dev/fuse` to the socket. We only reserved room for the batch and its message, which gained nothing that we could measure.
