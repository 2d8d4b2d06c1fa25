# Where the clock goes in a full build

**The question.** A warm `make -j32` in `ahead shell` takes 1.30 times local disk, and [a profile on four cores](cost-of-a-process.md) explains only 1.17. Is the rest a serial path, such as the supervisor or the job's lock?
**Two thirds of the gap is processor time, spread thinly,** and nothing that we tried here moved the median. One stall was found and fixed.

## The account

Twelve builds of each kind on 32 quiet cores, with `/proc/stat` read before and after. Medians, in seconds:

| | Local | `ahead shell` | Adds to the clock |
|---|---|---|---|
| The clock | 4.05 | 5.26 | 1.21 |
| User time | 69 | 81 | 0.38 |
| System time | 32 | 46 | 0.42 |
| Idle | 26 | 38 | 0.39 |

The servers' share of the processor time is 2 s, and the daemon's 0.5 s. Of the idle time, about 0.19 s of the clock is the start and the last saving, and about 0.1 s is sleep on the job's lock.

A profile on all 32 cores, of a busy machine, has no lock of the kernel's near its top. Checkpoints are still the largest part, at about 9% of the local build's processor time with their deaths, and over half of that is `make`'s.
No function of the runtime has over 0.2%, but for the spinning on the job's lock.

Of 6,300 forks, `make` takes 2,500, `gcc` 2,150, `cat` 380 and zygotes 260. In about one build in eight, `make` and the zygotes take up to 650 more between them, and the sleep on the lock doubles. We did not find out why.

**The job's lock** is taken 57 times for each process, and held for 2.7 µs on average (on four cores). Processes spin on it for about 1 s in a build, and sleep on it for 2 to 10 s. A fifth of the time under it is the kernel's, mostly `sendmsg` and page faults.
The rest is spread over all the code, as cache misses would be. To see that, set the ID bit of the flags register while the lock is held, and give `perf record` the option `--user-regs=flags`.

## A stall of 150 ms

In 7 of 66 builds, "a batch to close between spawns" had waited 3.6 to 5.1 s: all 32 slots for one gap between batches. The supervisor stops new spawns just before it closes a batch. If a process had meanwhile filled that batch and closed it,
the supervisor stopped them all the same, then sent the closed batch and restarted its timer. It now looks under the lock whether the batch that was due is still open.
None of 42 builds has stalled since. The median is within the noise of what it was: 5.13 s (4.92 to 5.41) against 4.04 for local disk, or 1.27.

## What failed

Alternating builds on the same quiet machine. Local disk took 3.82 s (3.65 to 3.99).

| | Builds | Median, s | Range | System time, s |
|---|---|---|---|---|
| None of these | 12 | 4.87 | 4.48 to 5.04 | 43.8 |
| Programs run from huge pages | 12 | 4.80 | 4.50 to 5.17 | 41.8 |
| ... and spent checkpoints are killed over 80 ms, not at once | 6 | 4.81 | 4.49 to 5.20 | 41.1 |
| ... or die under `SCHED_IDLE` | 6 | 4.77 | 4.56 to 5.02 | 40.8 |
| ... or under `SCHED_BATCH` | 6 | 4.68 | 4.52 to 4.88 | 40.7 |

All of these also gave each core its own part of the store log, which was not measured by itself, and was not kept. `SCHED_BATCH` looked like a gain, so we ran 18 more builds with it alone: 5.18 s, against 5.13 without.

**Programs in huge pages.** The runtime is the loader, so from a large installed program's eighth start it can map a copy of its code in huge pages. A spike had promised 15% of `cc1`'s time, on a busy machine.
In place it removed four fifths of `cc1`'s faults on files and two fifths of its exit, but none of its user time: 1.7% of the build's processor time. That took about 400 lines, since a program that reads its own
`/proc/self/maps` must get its file back, and profilers lost their symbols. It was committed as "runtime: run often started programs from huge pages", and removed by the next commit.

**Heaps in huge pages,** tried through `GLIBC_TUNABLES` on four cores: `make`'s forks became a fifth cheaper, and the whole build 3% dearer.

## Traps for whoever profiles this

- Where mounts keep changing, as beside a test suite, processes read `/proc/self/mountinfo` again and again. That was 5% in our first profile. A busy automounter would do the same.
- One inherited descriptor with a high number, such as 251, costs each process 12 more pages, since the table is handed over whole.
- `perf record` on a command misses the deaths of checkpoints, since a process's counters end before its memory is freed.
- `recently_deleted` in ext4 can take 2 to 5% on either side, where the disk has no journal.
