# Git, Linux and everyday commands

Four rows of [docs/speed.md](../docs/speed.md) were missed and had never been profiled. A first pass left all four
missed; [a second](#a-second-pass) is at the end. The larger gains of the first were in commands that had never been
timed at all, two of which took over seventy times as long as on local disk.

Unless it says otherwise, a figure is from six cores of a busy machine, shared with three servers, over 60 ms; two to
five runs; and includes two round trips. Profiles are of the whole of those cores (`perf record -a -C`).

## The first result, on a quiet 32-core machine

Three alternating runs of each commit, in seconds. Each is the median of three, but for the header. The tree is a git
repository and a built kernel at once, so these differ a little from `./dev bench git linux`.

| | Local | Before (`b869b91`) | After (`517cd8f`) | Bar |
|---|---|---|---|---|
| `git status` | 0.25 to 0.29 | 0.69, 0.69, 0.69 | 0.56, 0.65, 0.62 | 0.45 |
| `git checkout` | 0.26 to 0.31 | 0.78, 0.77, 0.77 | 0.57, 0.60, 0.62 | 0.48 |
| Linux, no-op | 1.17 to 1.33 | 1.97, 1.96, 1.96 | 1.77, 2.10, 1.95 | 1.67 |
| Linux, one header | 4.6 to 5.4 | 6.80, 5.87, 5.82 | 6.16, 7.24, 6.41 | 6.2 |

The host was busy during the second "after". Even so the last row is no better, and may be worse. In it, time slept on
the job's lock rose from under 0.7 s to between 1.1 and 2.8, and one run waited at the cap on unconfirmed state. Both
commits differ in much besides what is told here, and the cause was not found. `git status` gained far less there than
on six cores; that was not profiled either. In this benchmark it follows a checkout, so it also rewrites the 8 MB index,
which on six cores added 65 ms to the wait at the end.

## Threads

`git status` makes 90,000 `lstat`s from twenty threads. Four fifths of the runtime's time was spinning for the process's
lock.

| Step | `git status`, ms (local: 120 to 190) |
|---|---|
| At first | 611 to 776 |
| A guess buffer for each thread; a `stat` that takes no lock; a walk remembers its last folders | 425 to 463 |
| Smaller batches of guesses, and a cheaper guess in the server and the daemon | 392 to 440 |
| A hash that does not stall; and the measurement no longer adds a round trip of its own | 283 to 359 |

We considered taking the lock lazily, wherever a call turns out to need it. Every path that a `stat` can take would have
had to be safe without it. Instead `files/glance.h` does one narrow thing, and gives up at anything else: a plain name,
in a folder that this thread has walked to in this batch, which the job has not changed. A checkpoint waits for glances
to end.

With the lock gone, 190,000 guesses were made in 30 ms, and the supervisor, daemon and sequencer then took 25, 30 and
100 ms over them, one after another. Batches that hold only guesses are now cut at 128 KiB, which costs no checkpoint
and lets the stages overlap. A fifth of the sequencer's time was copying decoded steps. We blamed the hash function for
another seventh, but xxHash gained little: the key is written in two pieces and was read back in others, which stalls
the processor. Guessing a folder's whole listing in place of its names would halve the guesses; it was not built, since
a neighbour's new file would then cost a round trip.

A later guard turned glances off in any process with a shared read-only mapping, and git fell back to 90 ms for the
look-ups from 30. No test could notice, and only a trace did. The guard now applies only when there is a write to
follow.

`open` and `read` still take the lock. `git grep` took 850 to 1,030 ms (local 210), half of it in 50 checkpoints: a page
that is copied interrupts every thread. Spacing cuts, and a pipe's reader, further apart for threaded processes gave 544
to 616. Faulting a buffer in before taking the lock gained nothing.

## git checkout

Git creates its lock file, loads the index, and has its threads write to every entry. The first cut ends its checkpoint,
so the next was taken at full size, and copying pages cost 108 ms of CPU a checkout. Renewing the checkpoint before the
first thread starts did nothing, since the index is loaded by then. Renewing it before a file of twice the process's
size is mapped left 8 ms. The command then takes about as long as on local disk, and the rest is the wait for its last
25 MB to be saved: 190 ms on six cores.

## Linux, no-op

Look-ups cost what they do on ext4: 180 ms against 170. Of the 1,000 ms of CPU by which `make` exceeds local disk, 750
are its checkpoints, one for each `$(shell)` and recipe: 296 cloning, 177 dying and 274 copying pages. They come in
serial chains, so keeping one checkpoint across successive children is the next thing to try. ninja is the same: 9,200
checkpoints for 3,000 commands.

## What the everyday commands showed

**SQLite filled the disk.** Indexing 500,000 rows rewrites 4 KiB pages 327,000 times. Every batch made the servers store
each 64 KiB block that it touched: their stores grew to 16 GB each, and the run failed after 125 s (local 1.7). A write
now joins an earlier one of the same batch (`job/merge.h`), and pending patches are indexed by page. That alone changed
too little, as did sending one such batch at a time (10.5 s, gigabytes still): SQLite's own cache ensures that no page
comes back within a batch of 4 MiB. Counting rewrites of *any* unsaved bytes, and then letting the batch grow to 24 MiB,
gave 2.6 s and 25 MB on the wire. Scattered writes over much more than 24 MiB still cost the servers a block each.

**`grep -r` took 19 s** (local 0.14), since it asks for the holes of each file over 96 KiB, and that waited. Now 0.31.

**`find` paid a round trip that no statistic named**, for an `fstatfs` of which it wants only the type. 0.25 s became
0.18. Running two dozen commands over 300 ms and counting round trips found no other unnamed one.

**Small writes**, 300,000 of 100 bytes with as many reads: 1.3 to 1.6 s, then 0.84 with merging, and 0.56 once a process
kept the hashes of the blocks around the last one that it read (local 0.22).

`tar x` and `cp -r` themselves take as long as on local disk. The three servers then need 6 CPU-seconds for 130 MB,
mostly to compress and write it.

## Bad pointers

A wild pointer used to kill the process. Asking the kernel about each would cost more than a look-up, and a fault cannot
be caught while `SIGSEGV` is blocked, as it is in a trap. So `core/pointers.h` touches the memory where a fault can be
caught, and otherwise asks with `MADV_POPULATE_READ` or `WRITE`. Asking was 0.5% of the main build, so the first
thread's stack is now taken on trust.

## A second pass

This time the 32-core machine was asked first, with a trace of each batch, and `--stats` learned to tell how long the
final save took. It showed that we had been working on the wrong part. On six cores `git status` already used less
processor time than on ext4.

| On 32 cores, ms (c5c687c) | Local | Entering the folder | The command | Saving | In all |
|---|---|---|---|---|---|
| `git status` | 260 | 130 | 290 to 390 | 140 | 620 |
| `git checkout` | 270 | 70 | 340 to 480 | 180 | 650 |

**A round trip that was nobody's.** `chdir` on the mount guessed all of the folder's attributes, to learn only whether
the user may enter. A colleague had made a file there a moment before, so the guess failed. It now guesses the rights
alone.

**The save was a queue.** Git ends by writing an index of 8 MB, and a checkout 17 MB before that. Each 4 MiB batch was
copied, hashed three times and compressed by the daemon's one thread, and then went through the servers' stages whole.
The daemon now packs on other threads, and the supervisor no longer builds each batch in fresh pages. A batch in which
nobody took a checkpoint is closed at 1 MiB, since that cut is free. And each full batch had been followed by a second,
nearly empty cut.

| Six alternating runs, medians, ms | `git status` | saving | `git checkout` | saving |
|---|---|---|---|---|
| With 4 MiB batches | 531 | 125 | 522 | 167 |
| With 1 MiB batches | 520 | 90 | 484 | 129 |
| **The same, without huge pages for the journal** | 467 | 87 | 488 | 107 |

Local disk took 264 to 310. Huge pages for a job with one process (06bbd90, removed in 6b14159) came too late to spare a
fault, and cost the supervisor 30 ms or more. They and the supervisor's spare memory also broke the bound on a job with
a small cap, which a test caught. The spare memory now goes by the cap.

The servers have most of a checkout's blocks already, and log them again all the same. Leaving them out would halve the
queue, but the [sweep](server-storage.md) is safe only because an entry carries every chunk that it newly refers to. We
left that alone.

**Threads** now walk a whole path without the process's lock. Git's 90,000 `lstat`s still take 24 to 46 ms against 10 to
20: full guess buffers are copied into fresh pages under the lock, about 6 ms in all, and each cut sends every thread to
it. Its one large checkpoint costs 12 ms of copied pages, and mapping the pack 3.

**One guess for a whole folder** was again not built. The sequencer checks git's guesses while git lists folders, so
they are not on the critical path. In the 60,000-file no-op build the runtime is 1% of `make`'s processor time, half of
what ext4 takes, and a look-up cannot get usefully cheaper.

**Linux, one header changed,** went from 1.33 to 1.14. Stamping each line of `make`'s output showed 0.47 s in the last
step, of which `waits` named 0.14: `sorttable` maps the kernel for writing, and paid for that through the mount. Such
mappings are now [borrowed](borrowed-mappings.md). The job slept 2.3 s on its [lock](build-speed.md), which it held for
0.08. A third of its 113,000 turns were walks through a folder that the job had changed, which now need none unless it
has changed a folder's rights. And `fstatfs` waited a round trip every 5 s; the daemon now keeps that answer fresh while
a job works.

**Linux, no-op, is still missed.** It has no wait worth naming. Of its extra 380 ms before the save, 210 are in the
serial chain in which `make` asks the compiler about 49 options, and 170 in 338 further runs of `make`. On six cores it
uses 4.5 s of processor time against 3.0:

| Checkpoints: cloning, dying, pages copied | The runtime's own code | The supervisor | Starting the runtime, and the rest |
|---|---|---|---|
| 53% | 13% | 8% | 26% |

Each `$(shell)` lets a child see `make`'s effects, so `make` needs a new clone of its 5 to 10 MB, 1,900 forks in all.
ninja is the same, with three forks for each command. [cheaper-checkpoints](cheaper-checkpoints.md) has what was tried
against that, and what promise 4 forbids.

**A linker's output** could wait 150 ms for its cut, and then be the last batch, which took 100 ms instead of 68. The
exit of a process that wrote 512 KiB now closes the batch. In four builds of each kind on a noisy host the save took
66 ms with that and 69 without, which proves little.

**While colleagues edit,** four builds in five have a rollback, of 1 to 12 processes: some `make` has always just looked
at the header. The slowest builds are those that then compile most. Cutting as soon as the change stream brings news
might save 50 ms; it was not built, since in a busy office news never stops.

**In the end** ([docs/speed.md](../docs/speed.md)), `git status` took 0.38 s and met its bar, and `git checkout` 0.48,
which misses by 0.01. Its last 25 MB still take 30 ms beyond the round trip, and its seven to ten checkpoints about 25.
The workspace's incremental build missed by 0.06 s. [build-speed](build-speed.md) goes on with that one.

**Later,** with nothing changed for git, the checkout took 0.46 s in two sets of six runs, and so met its bar by 0.02 s
at most. Smaller batches did not help it ([around-the-build](around-the-build.md)). Linux's no-op took 1.43 times local.
A new profile showed the same 2,000 forks and nothing else of any size, so nothing more was tried.
