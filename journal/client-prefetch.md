# Filling a cold cache

**Problem.** 60,000 misses of 60 ms are an hour, but a small job in a huge tree must not download the tree. A round trip
is worth 7.5 MB of a 1 Gbit/s link, so each miss justifies megabytes; the question is which.

**How it was measured.** On a machine shared with heavy work, where a real build's time varied twofold. So the counts of
misses and bytes are the evidence, with a throwaway model of the main job: the same look-ups and reads through the
daemon's socket, and a sleep for each compile. With a warm cache it takes 2.02 s at 32 jobs. All at 60 ms and 1 Gbit/s.

## The versions

1. **One credit, one queue.** The nth miss earns n × 128 KiB, up to 4 MiB; a folder with misses in three subfolders is
   swept. The model took 2.18 s and 22 MB, close to the 23 MB of the whole workspace. A serial `stat` of all files took
   3.9 s, since content ate the credit.
2. **Names on credit of their own**, earned by use: that `stat` took 0.78 s and 6 MB.
3. **Evicted neighbours come back together.** With a cache of half the workspace, a second build at 8 jobs went from
   12.5 s and 1,244 misses to 7.2 s and 192; with a whole cache and cold it takes 6.9 s.
4. Then Linux (tinyconfig) showed that it was tuned to a job that reads everything. It had 346 misses and took 177 MB;
   130 and 103 MB on a second run. The log of misses showed one `Kconfig` or `Makefile` wanted in each of hundreds of
   folders, and each miss buying 8 MB of drivers. Hence **names that recur** are fetched everywhere, and content stops
   when too little of it is read. That gave 32 MB, but with Linux beside the workspace a serial `cat` of the workspace
   took **97 s**: one weak guess had put Linux at the head of the one queue, where it used up the one allowance.
5. **Scopes**: each swept folder has its own queue, credit and allowance, so a wrong guess starves only itself. Two more
   faults showed. Reads were credited only to the innermost scope, so the one above never got going. And answers arrive
   in any order, which shuffled the queue; it is now sorted by path. Sweeping on from the latest miss then cost the
   32-job model 0.35 s, as it left the other 31 jobs' folders for last; folders that have been entered now come first.

| Version 5 | Time | Misses | MB down |
|---|---|---|---|
| Model, 32 jobs (2.02 s warm) | 2.35 s | 240 | 22.6 |
| Model, 8 jobs | 6.9 s | 57 | 23.9 |
| Model, one block of the hundred | 0.87 s | 10 | 0.5 |
| Serial `cat` of all | 1.6 s | 84 | 25.4 |
| Serial `stat` of all | 1.1 s | 41 | 6.0 |
| Python importing five large modules | 1.35 s | 22 | 5.1 |
| Linux, tinyconfig | | 87 | 39.3 |
| The same, with the cache deleted but the habit kept | | 6 | 9.6 |

The 32-job model and the serial `cat` (1.0 s in version 2) are slower than in the early versions, which were measured
with the workspace alone on the share. That is the price of not downloading Linux.

`ahead warm` of the workspace takes 0.75 to 0.9 s, and replaying a habit for all of it 0.5 s. At 100 Mbit/s, in version
2, the 32-job model took 2.7 s.

The real build, in the acceptance check at a load average of 70 on 32 cores: cold 9.15 and 9.65 s against 9.17 and
5.98 s on local disk, and warm 12.67 and 8.74 s. The cold cache's cost is lost in that noise. In version 2 the real
build had about 150 misses, for which its processes waited 8.6 s in all, or 0.27 s for each of the 32 jobs.

## Work that it has never seen

A log of misses for `git status`, ninja and Python showed no round trip for each file, but a chain of 9 to 24 misses,
most of them for names, and no prefetch at all while the first wait was for a large file (git's index, the interpreter).
Names are cheap, so a job's first miss now also asks for those below its working folder. Seconds of fetching, summed
over a job's processes, and MB down; one run each on a busy machine:

| | Python's imports | `git status`, 9,000 files | `ninja -n` | One core of 60 | `cat` of 36,000 files, 32 at once | Linux: tinyconfig, prepare, `init/` |
|---|---|---|---|---|---|---|
| Before | 1.30, 11.8 | 1.19, 10.2 | 0.26, 2.2 | 2.28, 0.4 | 25.4, 15.4 | 3.18, 31.9 |
| Credit four times as fast | 1.34, 13.4 | 1.21, 10.8 | 0.09, 1.5 | 2.13, 0.9 | 26.2, 15.8 | 2.74, 36.9 |
| **1 MiB of names** | 1.20, 13.2 | 0.77, 7.5 | 0.10, 1.3 | 0.68, 0.9 | 28.0, 15.8 | 2.89, 33.9 |
| 4 MiB of names | 0.99, 13.2 | 0.82, 7.3 | 0.10, 0.9 | 0.79, 2.4 | 24.6, 16.8 | 2.94, 31.9 |

We had guessed that more credit would help; it bought little but bytes. The names help small jobs and git, and do
nothing for a job that reads everything. The full build's 7.6 s of waiting for names is 0.24 s for each of 32 jobs,
about the time that the workspace takes to cross the link; it cost 0.4 s of 5.1.

## Names first, when many wait

We had put the full build's wait down to the link, and were wrong. A log of misses showed each of 32 `make`s listing its
ten folders of RTL, and missing four or five of them in turn. Their names were on the way, but in bulk, behind content
that nobody wanted yet. When three or more processes wait, a miss now also asks for the names alone, of that folder and
of up to 16 beside it, on the urgent lane.

| Three runs each, on a busy machine | Waited for names, s | MB down in the first second |
|---|---|---|
| Before | 6.5, 7.6, 7.1 | 20.1 |
| That folder's names, unless they were coming anyway | 7.0, 7.7, 8.9 | 20.4 |
| **Even if they are coming, and with the neighbours'** | 3.7, 4.8, 3.3 | 20.9 |

What remains is two round trips for each job.

## A cache of half the workspace

At full size on a quiet machine, a full build took 1.37 times local, against 1.24 with room for everything. It fetched
29 MB again each time, and waited 0.64 s in each of its 32 jobs. That is gentle, so nothing was changed.

## What is left

The daemon's one thread takes in about 250 MB/s, and so is the limit here, not the link: a fifth each for zstd, for
hashing with TLS, and for the kernel. Moving the first two to other threads would save a 32-core build perhaps 60 ms,
and add a hop to every call on the mount. It was not built. The rest of the cold cost is the chain of misses before
there is any evidence; an empty cache now fetches the top of the share when it mounts, which is not in the figures
above.

## Large files

Files over 256 KiB were not prefetched, and each cost a reader one to three round trips. A first `git status` that read
all of Linux waited 28 s for 560 MB that the link carries in 5. `LargeFiles` now fetches a file's index and then its
blocks, so that a reader who catches up knows them to be on their way. It is given the files of a habit, up to 64 MiB
each, and the neighbours of a missed file, for twice the bytes of those that were read.

| From an empty cache, s (MB down); one run each | Before | Credit for each folder | **Credit for the whole client** | With a habit: before, **after** |
|---|---|---|---|---|
| `cat` of 100 objects, 105 MB | 10.1 (159) | 1.8 (109) | 1.7 (106) | 10.1, 1.1 |
| `cat` of three of them | 0.41 (4.9) | 0.41 (6.2) | 0.40 (3.6) | 0.41, 0.40 |
| `grep -r` in Linux's AMD driver, 417 MB | 16.7 (34) | 9.7 (32) | 4.8 (30) | 16.3, 1.5 |
| gcc and Python, both on the share | 2.2 (31) | 2.1 (30) | 2.0 (29) | 1.4, 0.6 |

The 159 MB showed an old fault. A file's first MiB comes with its index, so nothing marks those blocks as on their way,
and a reader that had got the first of them asked for the rest again. The third column has that mended too. A
toolchain's first use is still a chain of misses in different folders.
