# From the baseline towards local speed

The tag `baseline` (bba6160) is the first commit that does the main job. Figures are from the acceptance check: 60,000
files, 60 ms, three servers on the same quiet 32-core machine, as a multiple of local disk, three alternating runs. They
include two round trips: one to enter the folder, one to confirm.

| | Cold | Warm | Incremental | No-op |
|---|---|---|---|---|
| Local, s | 3.8 to 4.1 | 3.8 to 4.0 | 2.1 to 2.2 | 0.55 to 0.58 |
| `baseline` | 2.06, 2.10, 2.09 | 2.07, 1.95, 2.07 | 1.49, 1.50, 1.50 | 1.45, 1.48, 1.53 |
| Fast path and the first lock fixes (two runs) | 1.44, 1.32 | 1.37, 1.38 | 1.24, 1.28 | 1.31, 1.29 |
| All that follows (the baseline beside it gave 2.04, 1.97, 2.03 warm) | 1.25, 1.34, 1.36 | 1.35, 1.27, 1.32 | 1.25, 1.28, 1.26 | 1.30, 1.32, 1.26 |

The link is not what costs: no process waits for it in a warm build. It is all processor time on the client.

## The job's lock

The baseline used 1.27 times local's CPU and took twice as long. We had assumed that a lock held for a microsecond or
two would not matter. Counting the time slept on it, on a machine with other work, gave 120 s in a 10 s build.

| Change | Slept on the lock, s |
|---|---|
| At first | 115 to 131 |
| Wake nobody while holding it (SIGCHLD, killing checkpoints, sending descriptors): the woken preempted the holder. Wake all sleepers at once | 41 to 43 |
| Guess without it even after an effect; touch pages before taking it | 30 |
| Hash inode numbers: consecutive ones collided in the overlay's filter, and sent 339,000 look-ups to the lock | 25 |
| Huge pages for the job's memory and the cache's index | 9 to 11 |

Half of the time under the lock was page faults: each new process maps the job's memory afresh, 33 faults at several
microseconds each. We had expected tables and copying. `MADV_COLLAPSE` gives shared memory huge pages even where the
system's setting is `never`; it takes milliseconds, so a thread does it beside the job.

These were measured beside other work, which makes the lock dearer. On a quiet machine the gain of the last three is
small: 1.37 to 1.32.

Then we tried the scheduler, two or three runs each: yielding instead of sleeping on the lock, spinning ten times as
long, `SCHED_BATCH` or `SCHED_IDLE` for dying checkpoints, and reaping in batches. Yielding halved the time slept (12 s
to 6), and none of them moved the build's time (4.9 to 5.1 s as it was; 4.8 to 5.6 with yielding). None was kept. So the
lock no longer sets the pace.

## The link at the end

`ld` was 170 ms slower than on local disk, on the build's critical path. It reads back what it writes, and each read
scanned thousands of pending patches; and it is large, and took a checkpoint at every cut. Reads now skip runs of
patches, and cuts are rarer while a large process needs checkpoints. The link gained about 60 ms, and lost 30 of them to
a larger last batch.

## Waits that hid in start-up code

`make` sets `O_APPEND` on its output, and most programs ask for its offset. Each waited a round trip: 5 s in all in a
build whose output was a file. Both now run ahead. Entering the first folder was a guess, so even `ahead run true` took
a round trip; the kernel already knows which folder it is.

## Fewer forks, and the lock again

A second profile put half of the extra processor time in checkpoints. [cheaper-checkpoints](cheaper-checkpoints.md)
tells how 15,700 forks became 5,800, and what lost. Profiling the job alone with `perf` misleads: it makes every fork
several times dearer.

On 32 cores that gained less than the profile of 12 had promised, and `--stats` said why: on a noisy host a build slept
27 to 33 s on the job's lock. So we had been wrong that the lock no longer mattered. Whenever its holder is held up,
everybody is. We timed every use of it:

| On 12 cores, 370,000 times in a build | Held, s | Waited for, s |
|---|---|---|
| At first (with images, which made the job's memory larger) | 0.79 | 1.75 |
| Records that all processes use are kept apart from the journal and pipes, and mapped before the lock is taken; an exiting process gives its guess buffer to the next | 0.47 | 0.71 |
| Arguments are copied outside it; a folder without held names is ruled out without it | 0.36 | 0.58 |

It was page faults again. The shared records had been spread over 120 MB, so each new process met one huge page after
another for the first time with the lock in its hand. They now fit in 2 MB.

The acceptance check, four alternating runs. The host took processor time from us in all but the last of each:

| | Cold | Warm | Incremental | No-op | Time lost to the host, s |
|---|---|---|---|---|---|
| Before (b869b91) | 1.32, 1.38, 1.34, 1.35 | 1.30, 1.34, 1.42, 1.36 | 1.28, 1.40, 1.27, 1.23 | 1.15, 1.23, 1.15, 1.27 | 15, 38, 20, 1 |
| After (827f6f9) | 1.20, 1.26, 1.23, 1.19 | 1.30, 1.27, 1.30, 1.18 | 1.23, 1.18, 1.25, 1.19 | 1.22, 1.18, 1.26, 1.25 | 44, 14, 11, 1 |

With its two round trips allowed, the warm build missed its bar in all four, by 0.02 s in the quiet one. The incremental
build met its bar in two.

## The lock, a third time

At 1.22 we had the benchmark print where the machine's time went. Beside 17 s more on the processors, the cores were
*idle* for 11 s more than in the local build, and the job had slept 8.5 s on its lock, which it held for half a second
in all. So we charged each sleep to the place where the holder was:

- **Holds of 10 to 40 µs,** such as sending a descriptor to the supervisor, outlasted the spin. Each sent several
  processes to sleep, and on a full machine a sleeper took a millisecond to run again. The spin is now 200,000 cycles.
  We had tried that before and seen nothing, because we judged it by the build's time on a noisy host.
- **The supervisor** kept the lock for 0.6 ms at each verdict, mostly to free one piece of a pipe for each of `cat`'s
  52,000 writes. Writes in a row now share a piece.
- **Huge pages came too late** at the start of a build, so processes faulted with the lock in hand. They are now made
  further ahead.

Also, a cut waited for each `vfork` child until its `execve` was through, though the child can guess nothing once it has
made the call. And `ld`'s reads of its own output now follow a chain of patches for each page, which replaced the runs.

| Warm full build, 32 cores | Builds | Times local | Slept on the lock, s |
|---|---|---|---|
| Before (e149a60) | 18 | 1.23 (1.13 to 1.28) | 6.0 to 10.8 |
| After (a902e87) | 15 | 1.17 (1.13 to 1.23) | 0.7 to 5.2 |

On a host that took a tenth of our processor time, twelve builds between the two gave 0.86 to 1.46, which says nothing.

## The incremental build

Five runs of the acceptance check on the last commits, each on a host that took about 1% of our processor time:

| | Cold | Warm | Incremental | No-op | Passed |
|---|---|---|---|---|---|
| 3952a48 | 1.22 | 1.15 | **1.24** | 1.25 | no |
| | 1.18 | 1.15 | **1.20** | 1.18 | no |
| | 1.18 | 1.18 | 1.20 | 1.26 | yes |
| | 1.22 | 1.15 | 1.19 | 1.25 | yes |
| 073247a | 1.15 | **1.20** | **1.24** | 1.30 | no |

The incremental build took 2.3 s on local disk and 0.5 s more here, where 0.46 s is allowed. Its profile showed 10% more
processor time, which explained only part of that. The rest was idleness: [token-race](token-race.md).

With that mended we tried four more ideas, behind switches and in random order, on 32 quiet cores. Each figure is the
median of five builds, in seconds:

| | Incremental | Warm |
|---|---|---|
| Local disk | 2.10, 1.99, 1.84 | 3.91, 3.56, 3.65 |
| As it is | 2.25, 2.21, 2.05 | 4.42, 4.02, 4.20 |
| `SCHED_BATCH` for dying clones and their reaper | 2.23, 2.16, 2.09 | 4.33, 4.22, 4.13 |
| Cuts up to 400 ms apart | 2.25, 2.18, 2.10 | 4.43, 4.13, 4.15 |
| Huge pages for the shared records only | 2.21, 2.17, 2.07 | 4.49, 4.11, 4.13 |
| No huge pages | 2.58, 2.19, 2.09 | 4.54, 4.11, 4.17 |

None gains more than one run differs from the next, so none was kept. An earlier run had made us think that huge pages
now cost time; here they are what prevents the bad runs.

## What is left

Of the 0.5 s by which a warm build is slower, 0.15 s is the two round trips and the last batch, and 0.05 s is `ld`. The
rest is 12% more processor time. More than half of that is checkpoints, one for each run of `gcc` and one or two for
each child of `make`. The runtime's own code and page faults are most of the remainder, less what ext4 would have cost.

We could have bought some of it back by giving programs huge pages for their heaps, which the test machine does not do
by default. That has nothing to do with files, and would gain nothing on a machine that does, so we did not.

A serial script pays about 200 µs at each `execve` for starting the runtime, in some fifty page faults and a hundred
calls, and one fork for each command. Git and Linux are in [everyday-speed](everyday-speed.md).
