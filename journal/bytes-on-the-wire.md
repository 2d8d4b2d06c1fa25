# Large files and dead ones

## A real link

The lab's link has no TCP window, so we tried two separate machines, one server and one client, with 64 ms and 1 Gbit/s between
them. A 2 GB file, as a share of the link; one run each:

| | Write under `ahead run` | Write on the mount | Read | Two look-ups during the writes (140 ms idle): median, worst |
|---|---|---|---|---|
| Debian 12's limits (4 and 6 MiB), CUBIC | 38% | 38% | 38% | 170, 565 ms |
| **32 MiB, CUBIC** | 86% | 91% | 88% | 184, 661 ms |
| 32 MiB, BBR | 67% | 68% | 85% | 199, 592 ms |

We had calculated 56% for the first; the kernel counts its own records against the buffer. `SO_SNDBUF` cannot go past `wmem_max`, which is
smaller still, so a daemon without root has two ways out: several connections, among which a stream's batches would have to be put in order again, or
higher limits. The package now sets the limits, and `ahead doctor` checks them. We expected BBR to keep queues shorter. It did not, so we leave that choice alone.

The 70% that we first measured in the lab came of a busy machine: the same path gave 87 and 91% on a quiet one.

**Two misses remain.** In the lab, with three servers on one disk, the mount writes at 77 and 78%, though it reached 91% to one separate server. We first blamed the
file that the run before had left; a lab of its own gave the same. We have no profile of it. And a look-up during an upload takes 72 ms, but 150 at worst (122 and 277 on a busy machine): a server
stops reading a connection that has 8 MiB unanswered, and then the urgent lane waits too. Raising that would let one client hold up the others' commits. The client could keep
its uploads under it instead; that is not built.

## Temporary files

Promise 1 lets a write vanish if nobody can ever read it. Removal is not enough, since the file may still be open, and closing is not either: a
private descriptor's close leaves no record, and a process that goes back to a checkpoint has it open again. Nor may the removal be in a later batch, which could
fail after this one has passed. So the rule is that one batch makes the file, removes its last name, and sees the exit of every process that named it and of their
children (`supervisor/batches/temporaries.cc`). That costs the runtime nothing. Each write goes as one zero byte at its end, so sizes, versions and the numbers of
steps stay as they were.

The job's simulator failed 35 of 3,000 seeds at first, as it knew a write to be saved by its bytes. It now follows these writes too. With the check on exits
taken out, it fails 7 of 3,000.

**Not built:** holding back a batch with much young content. A long build's cuts are already up to 150 ms apart, compilers keep their
temporaries in the job's local folder, and a held batch would delay every large copy. So a file that lives across a cut is sent, as is one that a lasting process has used.
