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

## A lone caller

**The problem.** A warm `stat` took 1.2 to 1.3 times as long as on libfuse's passthrough example, with the same five requests, and the bar is 0.7. The daemon's profile was flat, and it was idle half the time.
Each request wakes a worker on one idle core, and its answer wakes the caller on another. With caller and daemon confined to one core a `stat` took 62 to 68 µs, and not 110.

Polling had been tried three times, with no clear gain. But a second worker was then always waiting in the kernel, so the caller woke it all the same. One trial also yielded.

Microseconds for a `stat` of four names, five turns of a second each, on four cores of a busy machine. Figures in one column are from the same minute.

| | First trial | Second |
|---|---|---|
| As before | 108 to 119 | 102 to 113 |
| One reader, and a thread that stands by | 74 to 111 | |
| Polling, with the second reader left in the kernel | | 75 to 91 |
| **Both** | 63 to 67 | 62 to 78 |
| Passthrough | 83 to 89 | 45 to 88 |

We had expected the single reader to be the gain, since passthrough with `-s` took 35 to 42 µs against 42 to 84. That held only while other work kept the cores busy.
The daemon is now busy all the time, and not 55% of it, so its processor time for a call is the same.

| Choice | Why |
|---|---|
| Only after 256 requests in a row from one thread | A request that blocks then holds up others for at most 1 ms, and such a run has taken 3 ms. A handler that calls its own mount ends the run, so it never pays that often |
| The standby sleeps for 0.5 ms at a time | `sem_clockwait` needs glibc 2.30, and `sem_timedwait` goes by a clock that can be set back |
| Polling for 0.1 ms, less and less often while it misses | The caller may be thinking, or waiting for this very core. 0.04 ms did as well here, but a quiet virtual machine wakes more slowly |
| Before Linux 6.16, the turn to read is taken inside the throttle | Outside it, every request woke the next worker, and polling gave 88 to 106 against 70 to 118. Inside, it gives 43 to 72 against 61 to 129. We forced that path on a new kernel |

`bench/main.py --servers 1 mount-calls`, once each, at a load of 55:

| Microseconds, and over passthrough | 989d9ddd | Before this | After | Bar |
|---|---|---|---|---|
| `read` of 4 KiB | 19.5, 45 | 17.3, 39 | 13.1, 29 | 2 |
| `stat` | 304, 4.6 | 108, 1.26 | 63, 0.74 | 0.7 |
| `open`, `read` and `close` | 412, 2.8 | 195, 1.42 | 90, 0.77 | |

Real tools gained less, on cores that other work kept busy, so that there was little waking to save. These are milliseconds for a tree of 5,800 files, in three alternating runs.

| | Before | After |
|---|---|---|
| `find -size` | 420 to 437 | 369 to 395 |
| `du` | 344 to 391 | 293 to 332 |
| `grep -r` | 473 to 648 | 409 to 536 |
| `ls -lR` | 337 to 476 | 340 to 420 |
| `git status`, which has many threads | 147 to 168 | 165 to 187 |
| `make -j4` of `cpp -MM` | 5,579 to 6,402 | 5,652 to 6,541 |

**The floors.** A `read` is one request, of which [none can go](kept-attributes.md#why-the-loans-are-gone), and passthrough with its cache makes none. Of the daemon's time for a `stat`, 29% is now the `writev` that wakes the caller,
20% polling and reading `/dev/fuse`, and 13% looking at the caller. Nothing else reaches 4%. What remains is to answer on the caller's own core, as FUSE over io_uring does from Linux 6.14 on. We have not tried it.

## Round trips that are left

We traced each call that waited, over 60 ms with leases. The mount never speculates, so a change costs a round trip, and so does the `close` or `fsync` of a written file.

| Work | Round trips | Of those, the floor | The rest |
|---|---|---|---|
| `rm -r` of 50 files in two directories | 56 | 53, with its `fstatfs` | Three looks at a directory that had just been made, and so had no lease |
| `git commit` of one file | 36 | 30 | Six looks at objects that it has just written |
| vim, from opening a file to saving it | 18 | 13 | Three opens of `.` without `O_NONBLOCK`, each of which [reserves its lock](cannot-fix/known14.md). A `chmod` by path that first waits for the file's writes. One batch that was sent twice, which is [now fixed](bugs/a-chmod-overtook-the-writes-behind-it.md) |

git links each object to its name and removes the first. A verdict keeps a file leased only if it has one name and the batch gave it that, so the lease is lost. The client could remember the second name, in some 30 lines.
We did not build that. No simulator makes hard links, and in a real repository the object's directory is seldom leased in time.

**A create beside the servers** took 3.2 ms for its `open`, 0.6 for its `write` and 2.2 for its `close`, as medians of 300 on a busy machine. The bar is about 5 ms in all. The first and last are a commit each, and neither can go:
a colleague must find the name once `open` has returned. The daemon used 1.5 ms, and a sixth of that went on reading the caller's table of mounts twice. It now reads it once, which we did not time by itself.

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

A later profile, with callers, found nothing larger to take. `bench/main.py mount-writes` gave 5.3 s at a load of 55. There are eight copies, of 1.5 to 4.5% each with their page faults, and zstd makes a ninth.
They lie in the queue, the codec, the session, the framing, the content tree and the cache, which all pass bytes as strings of their own. We left them.
