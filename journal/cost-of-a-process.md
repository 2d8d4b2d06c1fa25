# What a process costs

**The problem.** With no turns left, a full build still took 1.3 times local disk, against a goal of 1.05. On 32 quiet cores a timeline of `/proc/stat` shows them as busy as in the local build throughout. So the cost is processor time: 118 to 134 s
against 93 to 105, the servers included. The start adds one round trip and about 20 ms, and the end 0.11 s of saving and a slower link.

**The goal is missed, and this design cannot reach it.** See [the floor](#the-floor).

## Where it goes

In tenths of a percent of the local build's processor time. These are profiles by timer of 840 processes on four cores of a busy machine, scaled by the programs' own code. Totals differ by about 20 from run to run.

| | Before (two runs) | With the first three changes below |
|---|---|---|
| Forks and the deaths of clones | 71, 70 | 65 |
| The runtime's code | 54, 54 | 50 |
| Its page faults | 26, 22 | 17 |
| Supervisor | 26, 27 | 20 |
| Relays | 6, 7 | 6 |
| The filter | 6, 7 | 7 |
| All that is extra, less what ext4 would cost | 204, 223 | 173 |

No function of the runtime has more than 3. A call costs about twice in a build what it does in a loop.

## What was kept

| Change | Its own gain |
|---|---|
| The runtime's code comes from one huge page, once a job has started 24 processes, and its constant tables lie with it | 55 faults a process in the runtime's own image became 40 to 42. Profilers lose its symbols, unless `AHEAD_NO_FAST_PATH=1` or `AHEAD_POLICY_OFF=huge-pages` |
| A fork does not copy the memory of `vfork` children | 14.6 faults a process became 5.0 |
| An ordinary local link takes one extra call, not four | `stat("/usr/bin/cc")`, with four links: 28 µs became 16. Local disk takes 2 |
| No batch is closed for its checkpoints while the cap is far | 4,205 forks became 3,581, and those of `cc1` 519 became 195. The peak of undo memory rose from 0.7 to 0.9 GB |
| Listing a local folder asks the table, and not only its filter, before it waits | Five of six warm builds on 32 cores waited 2.2 s there, and had 220 batches for 97. None of six does now |
| Fields that every call reads have cache lines of their own | Not measured: it cannot show on four cores |

The first three together, in six warm builds of each on 32 quiet cores: 4.97 to 5.71 s became 4.75 to 5.33, and the median ratio 1.31 became 1.28. That is within the noise.

The last three together, measured likewise: 7,566 to 8,381 forks became 6,253 to 7,257, and 106 to 162 batches 48 to 62. **The time did not fall:** 4.71 to 5.38 s became 4.80 to 5.69,
and the median ratio 1.25 became 1.28, also within the noise. We had expected 2%.

**Batches closed each other.** A batch was closed once its checkpoints took a twelfth of the cap. After a boundary, 32 `make`s and a third of the compilers each need a new one of 4.5 MB, which is most of that twelfth. We saw it only by logging
why each batch closed, with `-j32` on four cores and all timers ten times slower. The figures above are from that, with 50 blocks.

### Traps

libc's `read` for programs with threads was not patched, since some bytes nearby looked like a jump into the middle of the site. No code jumps into the middle of an instruction, so only its `cmp` counts now. `syscall()` is patched too:
`npm ls` took 7,000 traps and takes 800. With those the stubs no longer fitted in libc's padding, and `mmap` silently began to trap. They now share their long jump, and take 1,690 of 2,036 bytes. **Another build of libc may have less room.**

**A cancelled thread ran no destructors.** A second reading found that `pthread_cancel` now met a thread blocked in `read` inside a stub, which no unwinding table covers, so a `lock_guard` stayed locked. For the calls that were patched already
the fault was old: a signal that is put off during a call comes in the runtime's last instructions. Of 40 threads cancelled in `pread`, `write` or `open`, 20 to 29 were not unwound. The thread is now moved to its own site before any
handler starts (`kernel/unwinding.cc`), since one may take a backtrace or call `pthread_exit`. Looking costs a handled signal one system call.

## The floor

| µs, the best of 30 on a busy machine | Local | A job |
|---|---|---|
| `stat` on the share, guessed; under a lease | 0.9 | 0.7; 1.2 |
| A missing name, likewise | 0.6 | 0.5; 1.0 |
| Open, read and close there, likewise | 2.7 | 3.2; 4.1 |
| `stat` in `/usr` | 0.9 | 1.9 |
| Open, read and close in `/usr` | 2.7 | 6.3 |
| Spawn and wait | 690 to 850 | 1,330 to 1,440 |

Promise 4 needs one fork for each run of `gcc`, so that a wrong guess of `as` does not run `cc1` again, and one for each child of `make`. Those are two thirds of the forks that are left, at over 1 ms each with the faults that follow.
They alone are about 6% of the build, and two round trips are 3%. In a build with nothing to do, `make`'s own code is 93% of the local time, so free files would give 0.97. It takes 1.05 to 1.20 with its round trips.

## Not built

- **Finding changes of mounts with no call.** The `epoll_wait` costs about 3 in these units. A poll by `io_uring` should be able to set a flag in memory at the change itself, but RHEL forbids that by default.
- **A lease's clock from the vDSO.** It would gain about 2 in a build with nothing to do. A program may move or unmap the vDSO.
- **A table of answers for `/usr`.** It could gain 8 at most. inotify misses changes through another hard link, and a user has 128 instances.
- **No relay at exit.** It gains 6, and loses the pid of a process that comes back.
- **Copying a small process's pages, and forking only at a rollback.** We estimate 35 at most. Every `munmap` and `brk` would have to be seen, and [images](cheaper-checkpoints.md) gained a third of what they promised.
