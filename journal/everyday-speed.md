# Git, Linux and everyday commands

Four rows of [docs/speed.md](../docs/speed.md) were missed and had never been profiled. **All four are still missed.** The larger
gains were in commands that had never been timed at all, two of which took over seventy times as long as on local disk.

Unless it says otherwise, a figure is from six cores of a busy machine, shared with three servers, over 60 ms; two to five
runs; and includes two round trips. Profiles are of the whole of those cores (`perf record -a -C`).

## The result, on a quiet 32-core machine

Three alternating runs of each commit, in seconds. Each is the median of three, but for the header. The tree is a git
repository and a built kernel at once, so these differ a little from `./dev bench git linux`.

| | Local | Before (`b869b91`) | After (`517cd8f`) | Bar |
|---|---|---|---|---|
| `git status` | 0.25 to 0.29 | 0.69, 0.69, 0.69 | 0.56, 0.65, 0.62 | 0.45 |
| `git checkout` | 0.26 to 0.31 | 0.78, 0.77, 0.77 | 0.57, 0.60, 0.62 | 0.48 |
| Linux, no-op | 1.17 to 1.33 | 1.97, 1.96, 1.96 | 1.77, 2.10, 1.95 | 1.67 |
| Linux, one header | 4.6 to 5.4 | 6.80, 5.87, 5.82 | 6.16, 7.24, 6.41 | 6.2 |

The host was busy during the second "after". Even so the last row is no better, and may be worse. In it, time slept on the job's
lock rose from under 0.7 s to between 1.1 and 2.8, and one run waited at the cap on unconfirmed state. Both commits differ in much besides what is
told here, and the cause was not found. `git status` gained far less there than on six cores; that was not profiled either. In this benchmark it follows a checkout, so
it also rewrites the 8 MB index, which on six cores added 65 ms to the wait at the end.

## Threads

`git status` makes 90,000 `lstat`s from twenty threads. Four fifths of the runtime's time was spinning for the process's lock.

| Step | `git status`, ms (local: 120 to 190) |
|---|---|
| At first | 611 to 776 |
| A guess buffer for each thread; a `stat` that takes no lock; a walk remembers its last folders | 425 to 463 |
| Smaller batches of guesses, and a cheaper guess in the server and the daemon | 392 to 440 |
| A hash that does not stall; and the measurement no longer adds a round trip of its own | 283 to 359 |

We considered taking the lock lazily, wherever a call turns out to need it. Every path that a `stat` can take would have had to
be safe without it. Instead `files/glance.h` does one narrow thing, and gives up at anything else: a plain name, in a folder that this thread has
walked to in this batch, which the job has not changed. A checkpoint waits for glances to end.

With the lock gone, 190,000 guesses were made in 30 ms, and the supervisor, daemon and sequencer then took 25, 30 and 100 ms over them, one
after another. Batches that hold only guesses are now cut at 128 KiB, which costs no checkpoint and lets the stages overlap. A fifth of the sequencer's time was copying
decoded steps. We blamed the hash function for another seventh, but xxHash gained little: the key is written in two pieces and
was read back in others, which stalls the processor. Guessing a folder's whole listing in place of its names would halve the guesses; it was not built, since
a neighbour's new file would then cost a round trip.

A later guard turned glances off in any process with a shared read-only mapping, and git fell back to 90 ms for the look-ups
from 30. No test could notice, and only a trace did. The guard now applies only when there is a write to follow.

`open` and `read` still take the lock. `git grep` took 850 to 1,030 ms (local 210), half of it in 50 checkpoints: a page that is copied
interrupts every thread. Spacing cuts, and a pipe's reader, further apart for threaded processes gave 544 to 616. Faulting a buffer in before taking the lock gained nothing.

## git checkout

Git creates its lock file, loads the index, and has its threads write to every entry. The first cut ends its checkpoint, so the
next was taken at full size, and copying pages cost 108 ms of CPU a checkout. Renewing the checkpoint before the first thread starts did nothing, since the index
is loaded by then. Renewing it before a file of twice the process's size is mapped left 8 ms. The command then takes about as long as on local disk, and
the rest is the wait for its last 25 MB to be saved: 190 ms on six cores.

## Linux, no-op

Look-ups cost what they do on ext4: 180 ms against 170. Of the 1,000 ms of CPU by which `make` exceeds local disk, 750 are its checkpoints, one
for each `$(shell)` and recipe: 296 cloning, 177 dying and 274 copying pages. They come in serial chains, so keeping one checkpoint across
successive children is the next thing to try. ninja is the same: 9,200 checkpoints for 3,000 commands.

## What the everyday commands showed

**SQLite filled the disk.** Indexing 500,000 rows rewrites 4 KiB pages 327,000 times. Every batch made the servers store
each 64 KiB block that it touched: their stores grew to 16 GB each, and the run failed after 125 s (local 1.7). A write now joins an earlier one of
the same batch (`job/merge.h`), and pending patches are indexed by page. That alone changed too little, as did sending one such batch at a time
(10.5 s, gigabytes still): SQLite's own cache ensures that no page comes back within a batch of 4 MiB. Counting rewrites of *any* unsaved bytes, and then letting the batch grow to 24 MiB, gave
2.6 s and 25 MB on the wire. Scattered writes over much more than 24 MiB still cost the servers a block each.

**`grep -r` took 19 s** (local 0.14), since it asks for the holes of each file over 96 KiB, and that waited. Now 0.31.

**`find` paid a round trip that no statistic named**, for an `fstatfs` of which it wants only the type. 0.25 s became 0.18. Running two dozen
commands over 300 ms and counting round trips found no other unnamed one.

**Small writes**, 300,000 of 100 bytes with as many reads: 1.3 to 1.6 s, then 0.84 with merging, and 0.56 once a process kept the hashes of the blocks around the last one that it read (local 0.22).

`tar x` and `cp -r` themselves take as long as on local disk. The three servers then need 6 CPU-seconds for 130 MB, mostly to compress and write it.

## Bad pointers

A wild pointer used to kill the process. Asking the kernel about each would cost more than a look-up, and a fault cannot be caught while
`SIGSEGV` is blocked, as it is in a trap. So `core/pointers.h` touches the memory where a fault can be caught, and otherwise asks with
`MADV_POPULATE_READ` or `WRITE`. Asking was 0.5% of the main build, so the first thread's stack is now taken on trust.
