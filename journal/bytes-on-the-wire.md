# Large files and dead ones

## A real link

The lab's link has no TCP window, so we tried two separate machines, one server and one client, with 64 ms and 1 Gbit/s
between them. A 2 GB file, as a share of the link; one run each:

| | Write under `ahead run` | Write on the mount | Read | Two look-ups during the writes (140 ms idle): median, worst |
|---|---|---|---|---|
| Debian 12's limits (4 and 6 MiB), CUBIC | 38% | 38% | 38% | 170, 565 ms |
| **32 MiB, CUBIC** | 86% | 91% | 88% | 184, 661 ms |
| 32 MiB, BBR | 67% | 68% | 85% | 199, 592 ms |

We had calculated 56% for the first; the kernel counts its own records against the buffer. `SO_SNDBUF` cannot go past
`wmem_max`, which is smaller still, so a daemon without root has two ways out: several connections, among which a
stream's batches would have to be put in order again, or higher limits. The package now sets the limits, and
`ahead doctor` checks them. We expected BBR to keep queues shorter. It did not, so we leave that choice alone.

The 70% that we first measured in the lab came of a busy machine: the same path gave 87 and 91% on a quiet one.

## Uploads in the lab

With three servers on one disk, the mount wrote at 77 and 78%, and a look-up meanwhile took 150 ms at worst. We had
blamed the disk, and the server's limit of 8 MiB unanswered. A profile showed the daemon's one thread busy for 4.7 ms in
each MB: it hashed every block twice, once to abridge it and once to cache it, compressed it, and took page faults for
each fresh buffer. That same thread feeds the socket, which holds under 10 ms of data.

- Three other threads now abridge and compress large batches, and send them in order (`Packer`). The cache reuses their
  hashes. With jemalloc as well, the thread's time halved.
- A server stopped reading at 8 MiB, and the urgent lane with it. The client cannot stay under that, since the link
  itself holds 7.5 MB. Raising it would put everybody's commits behind one upload. So the client keeps to 32 MiB, and
  the server lets the excess wait aside (`Turnstile`) while it has room.

Both together: 93 and 96% on the mount, 98% under `ahead run`, and 77 to 85 ms for the slowest 1% of look-ups. We did
not measure them apart on a quiet machine. On an overloaded one, whose disk others were using, single runs gave 75%
before and 52% after, and could tell us nothing.

## Temporary files

Promise 1 lets a write vanish if nobody can ever read it. Removal is not enough, since the file may still be open, and
closing is not either: a private descriptor's close leaves no record, and a process that goes back to a checkpoint has
it open again. Nor may the removal be in a later batch, which could fail after this one has passed. So the rule is that
one batch makes the file, removes its last name, and sees the exit of every process that named it and of their children
(`supervisor/batches/temporaries.cc`). That costs the runtime nothing. Each write goes as one zero byte at its end, so
sizes, versions and the numbers of steps stay as they were.

The job's simulator failed 35 of 3,000 seeds at first, as it knew a write to be saved by its bytes. It now follows these
writes too. With the check on exits taken out, it fails 7 of 3,000.

**A batch now waits for such a file.** We had not built that, for fear of delaying every large copy. But only a file
made as `mkstemp` makes it (exclusive, for reading and writing, mode 600) need count, and only until it gets another
name or mode. The batch then stays open for up to a second, unless it holds output or a lock, or somebody waits. That
changes only when cuts fall, so it cannot change an answer. Nothing lingers for 5 s after a rollback: a fact is hot only
if it fails twice within half a second.

| On six cores, KB sent and s | Before | Up to 24 MiB | **Up to 4 MiB** |
|---|---|---|---|
| 81 small compiles, `$TMPDIR` on the share (477 KB with it local) | 1,060, 0.8 | 733, 0.7 | 700, 0.8 |
| 12 C++ compiles of 0.7 s (920 KB) | 2,260, 1.6 | not comparable | 2,100, 1.6 |
| `sort -T`, two folders of Linux's `net` | 1,140, 0.28 | 3, 0.26 | 480, 0.28 |
| `sort -T`, all of it | 10,000, 0.9 to 1.2 | 9,900, 1.2 to 1.5 | 10,000, 1.0 |
| 20 MB written to such a file, which is then renamed | 21,000, 0.37 | 21,000, 0.8 | 21,000, 0.40 |

The last row decided it: a large batch goes through the servers' stages whole, one after another. The second gains
little, since in a parallel build some compile always straddles the cut. (With 24 MiB, a compiler's exit still closed
the batch.)

If a process that lives on has no descriptor or mapping of the file when it removes it, no checkpoint that it can still
go back to has one either, so the runtime could say so in the record. That is not built: a mistake there turns a
readable file into zeros. So SQLite's journals are still sent. **The issue's row is met only in part.**

## Rewritten pages

SQLite's large index sent 25 MB on one machine and 43 on another, and we suspected the 1 MiB batches. A trace showed
none that small. Such batches went one at a time, each holding most of the index, so the bytes were the index's size
times the number of verdicts: *quicker* servers got more. They now stay open for a second under the rule above, which
took 28 MB to 13. That left the time as it was, 1.5 times local on six cores. It is the runtime's own: each page costs
two changes of the signal mask, and each read also asked the kernel whether its buffer was good. Trying a small buffer
before the lock is taken saved up to a tenth (medians of five noisy runs: 2.80 and 2.56 s).
