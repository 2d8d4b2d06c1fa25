# Cliffs on local disk

All figures are single runs across 60 ms from an empty cache, on four cores of a busy machine.

## A JVM's counters

**The problem.** Ant took 43 s for 200 classes, against 3.4 s on local disk. [We knew](shared-memory.md#what-it-did-not-gain-a-jvms-counters) that each store to the JVM's mapped counters waits for the guesses before it,
and that one round trip for each class file is forced. We could not explain the other two.

The job's `--trace` did: some 550 of its 923 batches came in a pattern of two or three for each source file, before any class was written. Read leases should have spared those, but a process with *any* guarded mapping used none,
since what it learns through shared memory is not among its antecedents.

**The change.** That reason holds only for memory which another process of the job can store to under a guess. A mapped local file takes stores from committed processes alone, so nothing unconfirmed is learned through it. Such a process now reads under leases.

| Ant | Seconds | Batches | Checkpoints |
|---|---|---|---|
| Before | 42.8 | 923 | 727 |
| After | 13.8 | 384 | 305 |

The rest is about one round trip for each class, and those are true turns. A machine without leases gains nothing.

| For a folder that is declared private | Why it was not built |
|---|---|
| The job owns the file's pages, as it does anonymous shared memory | A killed job leaves guesses in the file |
| The process maps a copy, which is written back | A killed job loses confirmed stores, and the file may be a database |

## Caches, and `stat` of a new file

ccache's processes waited 36 s in all for the times of held files, and 10 s for `mkdir`. With the cache's folder in `private_folders`, or given to `--private`, neither wait is left.
SCons takes `$TMPDIR` out of its commands' environment, so gcc writes to `/tmp`, and stdio's `fstat` of each new file waits a round trip. [The kernel stamps such a file](kernel-stamps-local-files.md) only when it is made, and `fstat` does not say
whether its caller wants the times. We found no exact way round that.
