# What is left of the build's time

**The question.** On 32 quiet cores a full build takes 1.27 times local disk in `ahead shell` and 2.03 under `ahead run`, against bars of 1.05 and 1.6. Can tuning close that, with no new mechanism?
**No.** We found nothing that is worth 2% of the build. The one large gain was for a simulator, whose slow tries came only on idle machines.

**Method.** 24 blocks (1,667 processes) on four cores of a busy virtual machine, which has no counters of instructions. So the figures are counts of calls and faults, and profiles by timer that are scaled by the programs' own code.

## What was kept

| Change | Its own gain |
|---|---|
| A process that started before the job had [its huge copy of the runtime's code](cost-of-a-process.md#what-was-kept) maps it before it forks | A `bash` script of 600 short commands: 12,028 faults on that code became 1,625, of 168,000 in all. Its processor time, medians of 11 in turn: 1,932 ms and 1,918, which is within the noise |
| Setting up a locale asks `/proc` for no path | 3,378 `readlink` calls in the build became 153. They had been about 0.3% of it, and 1% of that script |
| The daemon notes what a batch has used only after sending it | 245 of about 1,600 samples before the write. We estimate 1 ms of a turn's 97, and did not time it |
| A checkpoint before a large anonymous mapping, and an earlier estimate of the next one | [Below](#the-simulator-that-took-25-or-38-s) |

With the first two, the script took 160,000 faults for 171,500, and 1,837 ms for 1,867 (medians of nine; the ranges were 1,698 to 1,933 and 1,787 to 1,954). Local disk takes 95,800 and 937.

## The floors

| | The bar | The floor | What stands between |
|---|---|---|---|
| `ahead shell`, cold and full | 1.15, 1.05 | [About 1.1](cost-of-a-process.md#the-floor): the forks that promise 4 needs, and two round trips | Processor time, spread thinly |
| ... incremental | 1.05 | The same, and the round trips weigh twice as much | The same |
| No-op, either way | 0.9 | 0.97, since the rest is `make`'s own code | It meets the bar with its two round trips |
| `ahead run`, cold and full | 1.7, 1.6 | 1.3: [72 turns of 62 ms](turns.md), and the link at the end | 82 turns of 97 ms |
| ... incremental | 1.4 | Not worked out. Its 30 turns would take 1.9 s at 62 ms, where local disk takes 2.0 | The same cost of a turn |
| ... while a colleague edits | 2.0 | As for a full build | 102 to 115 turns, and one gap of 0.3 s |

The turns are from 45 builds on 32 quiet cores.

**In the shell** the largest extras, in thousandths of the local build's processor time, are the runtime's code (57), forks for checkpoints (25, and as much again for their deaths), the supervisor (24) and the runtime's faults (19).
No function of the runtime has over 4. A process makes 600 more system calls than on local disk, of which 150 ask whether the mounts have changed, 80 change the signal mask and 70 read a clock. All of those together are about 10.

**In a turn** the daemon works about 6 ms before it sends, the server's connection thread 3 and the sequencer 6, scaled up to the full build. The sequencer's profile is flat.

| Not built | It would gain | Why not |
|---|---|---|
| Decoding a batch once in the daemon, which now reads it about 18 times | 1 to 2 ms of a turn | It changes ten interfaces |
| Handing over only the descriptors that are in use | 12 faults for each process of a job that has inherited a high one | `bash` closes its own before `execve`, so few jobs have one |
| Releasing a hold when a colleague waits for it | Probably that gap of 0.3 s. It comes once, early, and is as long as a hold | A hold has no release, and needs none to be safe |
| Output into a file without a wait | 0.5 s of 8.6 | Each `make` calls `fstat` on its output. Only [the kernel knows the file's times](kernel-stamps-local-files.md), once the held lines have been written |

Huge heaps still pay: without them the build takes 1.42 to 1.46 million faults for 1.32.

## The simulator that took 2.5 or 3.8 s

The acceptance check's model fills 1 GiB, and then reads and writes a file at each of 40 steps. On our busy machine it ran at local disk's speed in twelve tries of twelve.

**Our wrong guesses** were a late first batch, and the 2 s for which a checkpoint may serve. The late batches were our own doing: a `cd` through the mount just before a job counts as a look at that folder.

**The cause was the idle machine.** Where cores are spare, a shell makes its child's first checkpoint. The child then has an effect before `execve`, so the next batch boundary ends that checkpoint, and the model's first guess came when it had its gigabyte.
It forked once, or twice if the copying took it past 2 s. A trial build that always saw spare cores gave the quiet machine's figures at once. **Whoever tunes on a busy machine should try that too.**

| With spare cores | Tries | Seconds; on local disk | Tries with a fork at full size |
|---|---|---|---|
| Before | 8 | 2.0 to 3.9; 1.2 to 2.1 | 8 |
| The policy `before-growing` also covers an anonymous mapping of 32 MiB or more | 8 | 1.4 to 2.3; 1.4 to 1.9 | 1 |
| ... and a process estimates its next checkpoint before its first open for writing | 16 | 1.3 to 1.8; 1.2 to 1.8 | 0 |

That open is an effect, and wakes the supervisor in the middle of the call. A batch that was due just then was closed by an estimate from when the model was small.
A fresh checkpoint at each `execve` would also cover programs that grow bit by bit. It was not built, since each command of a pipeline would then pay for the fork that its parent had spared it.

## Two things that were not the product's, as far as we can tell

**Local builds ran up to 18% slower beside the newer lab.** In the 4 s after a build, the daemons used no processor time, and the three servers with their etcd members 0.13 of a core. An idle lab uses 0.12. That is 0.4% of 32 cores.
The local builds beside the same programs' `ahead run` were not slow, so it was probably the host.

**Two of 15 builds under `ahead run` stalled for about 3 s.** Both were in runs from which the host stole 22 and 60 s. None of 45 did on a quieter host, where the longest flight of a warm build was 0.11 s. That is no proof.
