# Cheaper checkpoints

**The problem.** A profile of the whole machine during a full build, on 12 cores, showed 14 to 20% more processor time
than on local disk. Half of that was checkpoints: 15,700 forks, their deaths, and the pages copied after them.

Figures here are in tenths of a percent of the local build's processor time. The machine was busy, so each profile is
scaled by the time that the compiler spent in its own code, which we do not change.

We had believed that a fork costs in proportion to memory, so that the one in the loader was nearly free. It is the
other way round. A fork and the death of its clone cost 390 µs for an empty process, and 560 µs with 4 MB. What matters
is how many there are.

| Who forked, and why | At first | Now |
|---|---|---|
| Every new program, in the loader | 6,800 | 370 |
| `gcc`, to hear from `cc1` and from `as` | 4,700 | 2,100 |
| `make`, to hear from a child after starting another | 2,500 | 2,400 |
| `cat`, whose reader had seen its writes | 950 | 330 |

## What was kept

**A parent hears from its only new child on its old checkpoint.** If the news is wrong, the child starts over anyway,
and nobody can tell that it is also born again. So the same processes go back as before. It needs the child's whole life
to lie in one batch. The first version saved a tenth of what we expected, for three reasons that only a count by cause
showed:

- A stranger that saw an *old* effect of the parent ended its checkpoint's service.
- `gcc` depended afresh on the temporary file of a `cc1` that it had already waited for.
- It depended on a child that had closed a pipe but guessed nothing.

**Cuts grow rarer while a job keeps spawning,** up to 150 ms: 347 batches became 70. Without that, few children's lives
fit in one. A lull in spawning or a rollback brings them back to 20 ms, so a linker's output still streams out as it is
written. Held output of a busy job is up to 130 ms later.

**A reader hangs back until its busy writer rests,** instead of for 2 ms. The simulator found that a writer whose birth
is undone never rested.

**Cradles.** A program that has not been loaded is only its arguments and what the kernel keeps for it: descriptors,
limits, priority and so on. Programs that agree in the second share one parked clone, which forks and calls `execve`
again if one must go back. The loader's share fell from 35 to 22. We ask the kernel for that state, in 30 calls, rather
than track it, since outsiders can change it too. Calls that might change anything else mark the process as odd, and its
descendants then share only among themselves. The test for this found an older bug: a file in `/proc` that was opened
through its folder's descriptor had its writes held.

**A duplicate of a private descriptor stays private.** `ld` duplicates each archive 20 times. That made its 70,000 seeks
and reads take the job's lock, and was an effect that cost it a 100 MB checkpoint.

**A clone is charged for what it does not share.** On 32 cores the build took 7,800 forks rather than 5,800, and its
peak was 1.3 GB of a 2 GB cap. Each of `make`'s clones was charged its whole 4 MB, though only 23 pages change from one
to the next. So the job believed itself short of room, cut early and retired checkpoints early. An older clone is now
charged for the faults that came before the next: 6,100 to 6,300 forks.

**Gifts.** A shell's child looks at its folder before `execve`, so it forked a checkpoint on the critical path while its
parent had nothing to do. When the machine has cores to spare, the parent now forks that clone, and takes its own next
checkpoint while it sleeps. It makes more forks (4,700 against 3,500 in the serial script) and is faster. Nine
alternating runs on 32 cores, as medians of three:

| A serial script, s | | | |
|---|---|---|---|
| With | 5.33 | 5.45 | 5.15 |
| Without | 5.82 | 6.01 | 5.70 |
| Local disk | 3.92 | 3.92 | 3.91 |

One clone for parent and child alike would spare a fork, but none on the critical path, so we did not build it.

## What lost

**Images** (built in 2a09dd0, removed in 4df7d35). `make` has 4 MB, and changes 60 pages between two checkpoints. So its
first checkpoint was a cradle, and each later one a copy of the pages that `/proc/self/pagemap` showed to be no longer
shared. It passed the tests in chaos mode, and spared 1,900 forks. A spike had promised 290 µs against 1,270; in place
it took 420, and `make`'s share fell by about 10 where we had hoped for 26. Over nine alternating builds on 32 cores, on
a noisy host:

| | Median, s | Range | Processor, s |
|---|---|---|---|
| With images | 6.21 | 4.85 to 6.85 | 128.5 |
| Without | 6.10 | 4.74 to 6.62 | 131.8 |
| With images, and cuts at most 50 ms apart | 6.25 | 4.39 to 6.93 | 132.0 |

That is a tie, for 400 lines that had to be right about the zero page, `mremap`, page merging and vector registers. They
also did nothing for a process that has a new pipe open at each checkpoint, which is the usual way to run a command.

We suspected that the noise and the job's lock had hidden a gain, so once the lock was mended we brought them back and
tried again, with 21 alternating builds of each kind. These are medians of seven:

| | Time, s | Processor, s |
|---|---|---|
| With images | 4.27, 4.57, 4.24 | 105.2, 113.1, 104.0 |
| Without | 4.28, 4.59, 4.35 | 106.4, 113.9, 105.7 |
| Local disk | 3.70, 4.02, 3.68 | 94.5, 100.1, 92.4 |

They save 1% of the processor's time, and less of the clock's than one run differs from the next. We left them out
again. The attempt did find a bug: a real-time signal to the process group came twice to a program that went back
through a cradle.

**Huge pages for a heap that is forked often.** With 100 pages dirtied after each fork: 810 to 1,210 µs, against 890 to
1,000 without.

## Not built

**One checkpoint across several children in a row** would remove nearly all that is left, in serial scripts most of all.
But a wrong guess in the third child would run the first two again, and promise 4 says that nothing else goes back.

**Going back to an old checkpoint and replaying the calls since** would keep that promise. But a program that reads the
clock or the processor's random numbers would replay differently, and there would be nowhere left to go back to.

**Cradles that differ only in their pipes.** `ninja` gives each command a pipe of its own, so no two share a cradle. A
rollback would have to find or remake each real pipe. That would spare one fork for each command, under 2% of a compile.
A command's own programs do not share a cradle either, since each cradle holds its program's file open. The whole
workspace built by `ninja` so takes 17,500 forks where `make` takes 5,800, and 1.20 times local's processor time.
Handing program files to the supervisor would spare 6,000 of them, which the profile puts at 2%. `ninja`'s own 2,300
forks of 17 MB cost twice that, and set its pace on 32 cores.
