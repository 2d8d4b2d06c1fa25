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

**Not built:** holding back a batch with much young content. A long build's cuts are already up to 150 ms apart,
compilers keep their temporaries in the job's local folder, and a held batch would delay every large copy. So a file
that lives across a cut is sent, as is one that a lasting process has used.

We looked again at a process that lives on. If it has no descriptor or mapping of the file when it removes it, no
checkpoint that it can still go back to has one either, so the runtime could say so in the record. That is not built: a
mistake there turns a readable file into zeros, and it would still not help a file that lives across a cut. **The
issue's row stays missed.**
