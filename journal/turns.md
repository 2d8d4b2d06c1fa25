# What the turns of a printing build cost

**The problem.** Under plain `ahead run`, each line that `make` prints must be shown before its command's first change is sent. The main job took 2.6 times local disk's time.
We took the cause to be the journal's one barrier, which orders unrelated commands too. **That guess was wrong.**

## The floor

`bench/turn_floor.py --jobs 32 -- make -j32` traces the build on local disk. We ran it once, on a busy machine, with a compiler that only sleeps and writes.

| | Turns | At 60 ms each |
|---|---|---|
| All | 2,302 | |
| The longest causal chain, in the order in which things happened to run | 114 | 6.8 s |
| The fewest in any order, since each of 32 slots takes one at a time | 72 | 4.3 s |
| What the job took, before and after | 81 to 88 | 4.9 to 5.3 s |

The job already takes fewer turns than a free run's longest chain, since it lets processes catch up and share one. It is within 13 to 15% of the fewest. A barrier for each chain could gain no more than that, and was not built.
The loss is in what a turn costs: about 110 ms, and not 60.

## Measured

The warm build of 60,000 files with `-j32` across 60 ms, on 32 quiet cores that also ran the three servers. Local disk took 3.9 to 4.3 s, and `make -s` in a job 5.2 s.
The *flight* is a batch's median time to its verdict, and the *gap* that from a turn's last verdict to the next turn's sending.

| Output, and variant (runs) | Seconds | Turns | Batches | Forks | Flight; gap, ms |
|---|---|---|---|---|---|
| Terminal, before (3) | 10.2 to 10.8 | 83 to 88 | 507 to 539 | 18,000 to 18,800 | 76; 31 |
| With a shorter way from verdict to sending (1) | 10.1 | 85 | 511 | 17,200 | 78; 32 |
| **And no timed boundary behind a barrier** (3) | 9.4 to 9.7 | 81 to 83 | 84 to 87 | 14,700 | 86; 23 |
| The same, with one turn waiting at most while others run (3) | 9.7 to 9.9 | 82 to 85 | 90 to 97 | 15,000 | 84; 22 |
| The same, with a barrier in place of every check (2) | 13.8 to 14.0 | 165 | 167 | 13,200 | 72; 8 |
| A local file (1) | 10.4 | 89 | 118 | 13,300 | 78; 18 |
| A pipe (1) | 15.7 | 181 | 194 | 13,800 | 73; 7 |
| A pipe, with one turn waiting at most (1) | 12.8 | 139 | 157 | 14,600 | 76; 9 |
| Terminal, with no holds (1) | 12.7 | 145 | 147 | 13,000 | 71; 10 |

- **The shorter way** tells the main thread of a release before removed files are closed, and skips the blocks of looks that belong to other batches. Its gain is within the noise.
- **A boundary behind a barrier** sends nothing sooner, and costs each running process a check and a checkpoint. Its switch is `whole-turns`.
- **A pipe** is sure to take only 28 KiB, which is little more than two turns' lines, so `make` waits for room and misses its turn. What we kept lies between the two schedules: with one turn waiting, the next begins once half of the processes wait for it.
  With 12 slots and long lines on a busy machine, that took 40 turns, and one turn at most took 46.
- **Without holds**, as in a virtual machine, each check was asked again in a round trip of its own, one after the other. With 4 slots and 276 commands on a busy machine, that was 201 rechecks and 19.7 s, against 6.7 s with holds.
  There a guess that follows output now begins the next turn, which all commands share. Where holds work the same rule loses, since most commands then take two turns.

## Waiting for the turn as a command starts

Each of a command's processes opens a check for its first looks, and the supervisor repeats those after each line. So we let a command wait for its turn at its first look, while `make` itself kept its checks.
`make -j16` of 16 blocks over 300 ms, on four cores of a busy machine, two runs each. Times are the supervisor's, in ms for each turn.

| | Seconds | Turns | Forks | Gap | Making effects | Of that, repeating looks | Confirming | Putting the next batch together |
|---|---|---|---|---|---|---|---|---|
| With checks | 18.2, 16.8 | 32, 31 | 2,429, 2,223 | 52, 56 | 28, 19 | 3.5, 1.9 | 10, 5 | 15, 17 |
| Waiting at the start | 20.3, 18.3 | 53, 50 | 2,142, 1,891 | 19, 17 | 6, 7 | 0.2 | 10, 5 | 12, 9 |

The gap falls by two thirds, but the turns are emptier, and the build is slower. It was removed.
The main job on 32 quiet cores agrees: 14.2 s and 151 turns (one run), against 10.4 to 10.6 s and 85 (three), with local disk at 3.8 to 4.1 s. There a turn with checks is a flight of 89 ms and a gap of 26:
14 for effects, of which 4.5 repeat looks, 1.4 to confirm, and 8 to put the next batch together. A scheduler slice of 0.1 ms for the supervisor gained nothing (10.6 s). Into a pipe the build took 12.9 s and 133 turns.
**Our wrong guess** was that repeating looks is most of the gap. It is making the temporary files, and putting the batch together, which could both be done while the turn before is on its way.
A larger pipe for `--output pipe` was not tried: the job would then get past output at which a run that waited is blocked.

## A wrong answer on the way

The supervisor remembered a path's status from one check to the next, and a plain line of output did not make it forget. So a look that followed that line could pass on an answer from just before it.
Any effect now does. This was found by reading; the window is microseconds, so its test holds the supervisor there.

## What is left

The flight is 26 ms over the round trip: the commit, and servers that share their cores with 32 compilers which all start as the turn is sent. The gap is the supervisor's work for 28 commands on one thread:
making their temporary files, and repeating their looks. Neither is a matter of order.

Two things that are slow without holds and leases are not turns at all. `ls -l` of 100 files on the plain mount took 19 s. And `emacs -nw` with its home on the share took 29 s to start and quit: it asks for `SIGIO` by `F_SETOWN`,
which no clone inherits, so it waits at each guess. Its relay could pass that signal on after a rollback, but there is none where `ptrace` is forbidden, so this was not built.
