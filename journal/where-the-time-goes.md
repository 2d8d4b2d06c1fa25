# Where the main job's time goes

**The question.** What is the least time that a full build could take, where does the rest go, and what should be made faster first?

**Method.** `bench/where_time_goes.py` on a quiet virtual machine of 32 cores (AMD EPYC), which also ran the three servers and the 60 ms, 1 Gbit/s link. The work is a warm, full `make -j32` of a generated chip
workspace of 60,000 files: 2,302 commands in 100 blocks, which print 2.1 MB. Each build alternates with one on local disk, and its output and files are compared. The "machines" are the 32 cores, and the requests are batches and turns.
Phases come from the results' modification times, the cores' shares from `/proc/stat`, waits from `--stats`, and turns from `--trace`. A *turn* is a batch's *flight* to its verdict, and the *gap* until the next is sent.

## The limits

| | Seconds | How it was counted |
|---|---|---|
| Local disk | 3.8 to 4.2 | Measured. Its 103 core-seconds would take 3.2 s on 32 cores, but the link at the end is serial |
| `ahead shell` | 4.2 | Local disk's 4.1, and one commit |
| `ahead run` | 5.0 | A line may show only once the change before it is saved, so each of 32 slots takes a turn for each command: 72 turns of 62 ms ([turns](turns.md)). The serial link adds 0.5 s |

## Before: the table that we chose by

The programs are those of 84eb8382, with the trace's new spans. Under `ahead run` a switch brought back the old wait for room. One or two builds each.

| | Local disk | `ahead shell` | `ahead run`, terminal |
|---|---|---|---|
| Seconds; over the limit | 4.02, 4.19 | 5.58, 6.11; 1.4 | 17.0; 3.4 |
| First object, s | 0.17 | 0.28 | 0.32 |
| Objects: 50%, 90%, last | 1.80, 3.12, 3.58 | 2.62, 4.43, 4.91 | 6.7, 13.6, 15.4 |
| Blocks' archives: 50%, 90%, last | 2.23, 3.37, 3.61 | 3.11, 4.72, 4.95 | 9.6, 15.5, 16.2 |
| Linked and checked; saving after that | 4.09 | 5.70; 0.13 | 16.9; 0.07 |
| Up to 90% of the objects, core-seconds: user; system | 63; 28 | 75; 44 | 77; 55 |
| ... waiting for disk | 0.1 | 1.0 | 0.9 |
| ... idle; of that with no thread ready to run | 6; 1 | 19; 10 | 299; 281 |
| Sending, at the link's rate, s | | 0.03 | 0.03 |
| Supervisor; servers, core-seconds | | 2.1; 4.7 | 2.8; 9.3 |
| Processes waited, s | | 13.8 for the job's lock | 282 for room in the terminal, 55 for a turn, 5.5 for the lock |
| Turns; forks | | 0; 10,100 | 194; 16,600 |
| Flight, ms: typical; slowest 1% | | 101; 217 | 73; 89 |
| Gap, ms: typical; slowest 1% | | | 8; 24 |

**Why the last were last.** They had more work, and waited for others. 100 blocks on 32 slots make a fourth round of four blocks, on local disk too. The link then runs alone: 0.48 s on local disk, and 0.75 s in a job.
No core was slower, and nothing failed.

**What we chose.** Under `ahead run` the cores mostly waited, so we changed how a build's processes coordinate: [lines-and-turns](lines-and-turns.md). In the shell they were busy, with 28 core-seconds more to do, and the idle time that is ours is nearly all sleep on the job's lock.

## After

The programs have the changes of [lines-and-turns](lines-and-turns.md). One build each, on another such machine, so these are not a comparison in turn. The shell's path has not changed: four builds took 5.15 to 5.99 s.

| | Local disk | `ahead run`, terminal | ... while a colleague edits |
|---|---|---|---|
| Seconds; over the limit | 4.00; 4.63 beside the last column | 9.55; 1.9 | 11.3; 2.3 |
| First object, s | 0.17 | 0.33 | 0.67 |
| Objects: 50%, 90%, last | 1.77, 3.08, 3.52 | 4.40, 7.99, 8.58 | 5.17, 9.43, 10.5 |
| Blocks' archives: 50%, 90%, last | 2.21, 3.32, 3.54 | 5.48, 8.55, 8.68 | 6.08, 10.3, 10.6 |
| Linked and checked; saving after that | 3.99 | 9.46; 0.07 | 11.2; 0.07 |
| Up to 90% of the objects, core-seconds: user; system | 62; 28 | 88; 59 | 85; 52 |
| ... waiting for disk | 0.1 | 1.7 | 1.6 |
| ... idle; of that with no thread ready to run | 6; 1 | 103; 85 | 158; 132 |
| Sending, at the link's rate, s | | 0.03 | 0.03 |
| Supervisor; daemons; servers, core-seconds | | 3.5; 1.0; 5.4 | 3.2; 1.1; 6.8 |
| Processes waited, s | | 104 for a turn, 20 for the job's lock | 160 for a turn, 13 for the colleague, 12 for the lock |
| Turns; forks | | 82; 18,400 | 103; 16,600 |
| Turn, ms: typical; slowest 1% | | 107; 181 | 101; 227 |
| Flight | | 90; 168 | 81; 132 |
| Gap | | 16; 62 | 17; 42 |

## In the shell: what was tried

Two builds each, unless a row has one figure. Local disk took 3.8 to 4.2 s. Nothing here is a gain.

| | Seconds | System, core-s | Forks | So |
|---|---|---|---|---|
| As it is | 5.15, 5.29, 5.41 | 48 to 50 | 10,000 to 10,300 | |
| Huge pages for large anonymous mappings of programs that have had a large heap | 5.33, 5.57 | 47 | 9,800 | Not kept |
| ... and for their `brk` heap | 5.19, 5.44 | 46 | 10,300 | Not kept. It gained 7% of the processor time on 7 cores, and here nothing. It would also have to imitate `brk` |
| Without `zygotes` (local disk 4.1 in this and the next two) | 5.57, 5.60 | 53 | 16,300 | Kept: they spare 6,000 forks, though the clock cannot tell |
| Without `while-idle` and `before-growing` | 5.53, 5.80 | 51 | 10,100 | Nothing changes here. They are for serial scripts and large linkers, which were not timed, so they stay |
| Without `spare-spawns` and `hang-back` | 6.10, 6.36 | 59 | 20,400 | Kept. The earlier finding that they are noise was wrong at this size |
| Without `huge-pages` | 6.41 | 57 | 10,200 | Kept |

The policies were not measured with 5,000 processes.

**Who holds the job's lock.** A trial build summed the holds of over 50 µs by their place in the code. They came to 0.19 s in a build that slept 3.9 s on the lock, and to 0.61 and 0.68 s in two that slept 18 to 20 s.
So a second of holding costs about 30 of sleep, and short holds do not matter.

- **The stall in mid-build** is 170 to 200 ms under the lock, at a different place each time: a write to a pipe, to a local file or to the share. Each of those takes new room in the job's memory. We suspect a fault on a page that
  `HugePages` is just then collapsing, since it keeps only 8 to 16 MiB ahead of the heap. That was not confirmed.
- **The supervisor** holds it for 70 to 100 ms in a build, to confirm and to free batches. That is about 3 core-seconds of sleep.

**`cat | cksum`** still takes two checkpoints for each pipeful, about 3,000 forks, which we estimate at 1% of the processor time. The writer needs one so that a wrong guess does not take back bytes that the reader has had. The reader needs one because
the writer has relied on the room that its reads made. We found no way to drop either that leaves a slow reader alone.

**One table for `/usr`** was not built. Most of what repeating those looks cost the supervisor was copying them, which is gone.

**The no-op build's rise from 1.12 to 1.19** was not found. With 4 blocks on a busy machine, twelve builds each, 989d9ddd and these programs make the same 7 forks and no guess, and start as fast (16 to 20 ms at best).
At full size it took 0.70 and 0.72 s against 0.62 and 0.65. The rise is 40 ms, which is less than one round trip, so count first how often such a build ends with a guess that no lease covers.

## After the stall, the heaps and the leases

The programs are those of fa844118, with [huge-heaps](huge-heaps.md), [forks-of-a-pipeline](forks-of-a-pipeline.md), the gathered effects of [lines-and-turns](lines-and-turns.md) and other work on the servers and the runtime.
One build each, by the same method, on another quiet machine. Local disk was faster there, so its limits are 3.6 s in the shell and 5.0 under `ahead run`. None of this is a comparison in turn with a release.

| | Local disk | `ahead shell` | ... while a colleague edits | `ahead run`, terminal | ... while a colleague edits |
|---|---|---|---|---|---|
| Seconds; over the limit | 3.53 to 3.69 | 4.81; 1.3 | 4.99; 1.4 | 8.33; 1.7 | 10.5; 2.1 |
| First object, s | 0.16 | 0.25 | 0.24 | 0.27 | 0.29 |
| Objects: 50%, 90%, last | 1.71, 2.93, 3.32 | 2.31, 3.93, 4.48 | 2.31, 4.21, 4.58 | 3.87, 7.01, 7.75 | 4.72, 9.03, 10.0 |
| Blocks' archives: 50%, 90%, last | 2.02, 3.01, 3.21 | 2.78, 4.07, 4.30 | 2.72, 4.16, 4.41 | 4.41, 7.26, 7.45 | 5.38, 9.52, 9.68 |
| Linked and checked; saving after that | 3.54 | 4.72; 0.07 | 4.87; 0.09 | 8.02; 0.07 | 10.35; 0.07 |
| Up to 90% of the objects, core-seconds: user; system | 60; 26 | 75; 39 | 76; 40 | 93; 48 | 87; 46 |
| ... waiting for disk | 0.2 | 0.1 | 0.2 | 0.2 | 0.3 |
| ... idle; of that with no thread ready to run | 6; 1 | 11; 4 | 17; 8 | 81; 66 | 152; 129 |
| Sending, at the link's rate, s | | 0.04 | 0.04 | 0.04 | 0.04 |
| Supervisor; daemons; servers, core-seconds | | 1.7; 0.8; 2.1 | 1.8; 0.9; 2.5 | 2.9; 0.9; 3.3 | 2.8; 1.2; 4.7 |
| Processes waited, s | | 7.4 for the job's lock | 13 for the lock, 4.3 for the colleague | 79 for a turn, 24 for the lock | 143 for a turn, 19 for the lock, 18 for the colleague |
| Turns; forks | | 0; 6,100 | 0; 7,100 | 88; 15,400 | 110; 14,200 |
| Turn, ms: typical; slowest 1% | | | | 91; 144 | 88; 259 |
| Flight | | 90; 136 | 90; 146 | 81; 126 | 76; 110 |
| Gap | | | | 9.5; 55 | 11; 24 |

**Why the last were last** has not changed. From the last object to the end of the link now takes 0.24 s in the shell, and 0.22 on local disk.

The acceptance check's workspace and order of builds, with `--trace` on. Each pair is seconds on the share and on local disk. The two rows are from different machines, and the first has the huge heaps already.

| `ahead shell` | From an empty cache | Full | Incremental | No-op |
|---|---|---|---|---|
| With the stall | 5.48/4.09, 5.66/4.06 | 5.51/4.25, 5.37/4.47; six more 5.34/4.12 by their medians | 2.39/2.07, 2.47/2.17 | 0.75/0.68, 0.76/0.69 |
| fa844118 | 4.88/3.73, 5.03/3.84 | 4.85/3.92, 5.09/4.01, 5.38/4.22, 5.20/4.23, 5.06/4.06 | 2.27/1.97, 2.27/2.09 | 0.65/0.60, 0.66/0.60 |
| ... times local disk; the bar | 1.31; 1.15 | 1.25; 1.05 | 1.09 to 1.15; 1.05 | 1.08 to 1.10; 0.9 |

Beside the last of those, `ahead run` took 8.04 and 8.00 s at a terminal, 7.74 into a pipe and 8.59 into a file, which is 1.8 to 2.0 times local disk. With a file, processes waited 24 s for "reading the job's own output". That was not looked into.

**The no-op build** ended with a round trip whenever its last `stat` was a guess. The build before it had lost the leases on the files that it rewrote beside one that it removed, and nothing asked for them until they had been guessed again.
The daemon now asks once the build is over, and 26,000 to 32,000 guesses became none. We did not find out why 989d9ddd suffered less from that. The ratio has hardly moved: what is left is 50 to 60 ms, much of it the job's start, in whose first 50 ms 12 cores are busy against 23.
That meets the bar with its two round trips, by about 10 ms or less. The ratio of 0.9 is out of reach, since 96% of the local build is `make`'s own code and libc's.

**The cold build** waits about one round trip in each of its first 32 processes for names. We suspect that its regression was the stall, since the cache's index grows during it, and was collapsed while in use. That was not confirmed.

### The processor time, by cause

One profile of each build on 32 quiet cores (`perf record -a -g`), with the huge heaps but before the other changes. Figures are thousandths of the local build's time. The profile itself makes forks dearer: its total was 1,407, where `/proc/stat` gives 1,260 to 1,340.

| More than on local disk | | What stands in the way |
|---|---|---|
| The runtime's code | 109 | No function has over 6, and the samples lie on 3,300 instructions. It is 53 on four cores, so half is probably cache lines that move between cores, and the job's lock |
| Checkpoints: forks 47, deaths 32, copied pages 14 | 93 | One for each child of `make` and each `gcc` is what promise 4 needs. `make`'s are 40 of it |
| Other code in user mode | 77 | The servers, daemon and supervisor have about 30. The compiler's own code is 30 slower, and `make`'s 8 |
| Other system calls, the filter and interrupts | about 90 | Looks at `/usr` are about 25 of it, and the job's lock 10 |
| The runtime's page faults | 29 | 36 in each new process before its program is loaded |
| Ending processes, by way of relays | 8 | |

**One table for `/usr`** would spare about 35 and add about 8. To be exact it must compare every directory on each path, so installing a package would roll back compilers whose answers had not changed. It was not built.
**Temporary files in memory** would spare 8 at most, which is what making them costs.

So the shell is bound by processor time, 25 core-seconds of it, and we know of no change that is worth more than 3 of those. A smaller stall is left too: once in a traced build, forks and exits waited 30 ms beside a collapse that was ahead of the heap.
