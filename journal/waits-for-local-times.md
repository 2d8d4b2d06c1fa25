# Seven waits for each compilation

**The problem.** With their temporary files or their cache on public local disk, the flows `ccache`, `meson` and `scons` took 2.6 to 3.8 times local disk. `--explain` put nearly all of it down to
"the times of a local file with held changes", which [we had thought forced](local-disk-cliffs.md#caches-and-stat-of-a-new-file). One such wait is forced after each guess. But a log of every call that waited, or that
changed whether its process was committed, showed about seven for each of ccache's compilations.

| The wait | Forced? |
|---|---|
| ccache's first `stat` of its `tmp`, for what `make` had guessed | Yes |
| The same, by a committed process, for the names that its siblings hold there | Yes, though we first thought not |
| `cc1`'s `fstat` of its output, after it has guessed its source | Yes, while that is a guess |
| ccache's `stat` of that output, for `cc1`'s close | No |
| `fstat` of the new result, after the object has been written to the share | Yes: a true turn |
| `stat` of the result after its rename | No |
| `fstat` of the new manifest, after a guess of the header's time | Yes, while that is a guess |
| `stat` of the manifest after its rename | No |

Three of the false ones had one cause. The creation was held, so the supervisor had the real description, and only it could close the file. That close is a record, and queues behind the siblings' batches.
The process was then no longer committed, so its rename was held too.

## The changes

| Option for the close | Outcome |
|---|---|
| The supervisor gives its description up once the process has the real one | Not built. Locks, `/proc/PID/fd`, hand-overs and rollbacks of children all use that copy |
| Always wait before a creation | Not built. `tar -x` from the share to local disk would take a round trip for each file |
| Wait first in a program that has called `fstat` after most such opens | Chosen (`vfs/early_waits.h`). It only chooses between two exact paths |

Our first rule let one `fstat` earn two early waits. But bash makes one for its first `echo`, and each script paid for it. It now takes two.

**A `stat` that waits only for its own past was wrong, and is gone again.** The figures below still include it. The code already let a committed process take the kernel's answer, but only after it had waited once for everything that was held.
We thought that the argument needed no such wait: what a process has not heard of may count as later. But [the writer may already have missed something that the caller did](bugs/a-stat-missed-a-siblings-write.md).

**A file that has just been written** cannot be compared until the clock has ticked, so a look at it waited for a round trip. `as` met that at its input, after it had created its object. It now pauses for the 10 ms.
A folder still waits, since a busy one would have changed again, and the look would be rolled back.

## Measured

All are in `ahead shell` over 60 ms after an edit, on four cores of a machine with a load of 35 to 55, with the versions in turn. Waits are summed over the processes. "Before" is 43554922, and "after" has all of this entry.

| `ccache`, two runs | Waits, s | Checkpoints | Seconds | Local, s |
|---|---|---|---|---|
| 989d9ddd | 43.7, 41.9 | 3,740, 3,441 | 10.5, 9.5 | 6.1, 5.6 |
| Before | 45.4, 44.0 | 3,574, 3,492 | 9.7, 8.9 | 4.6, 4.2 |
| After | 28.5, 23.8 | 1,927, 1,743 | 9.3, 9.4 | 5.4, 5.2 |

**The flow's rise from 2.5 to 3.8 times local disk since 989d9ddd does not show here.** In [the runs that gave it](speed-runs.md) the share's time rose by 11%, and local disk's fell by 30%, beside other flows.
With eight compilers on four busy cores the waits overlap other work, so the seconds hardly move. Two at a time, on 24 files, show more:

| Share/local, s | Before | After | With `--private` for the home folder |
|---|---|---|---|
| ccache | 5.02/2.24, 4.43/1.86, 4.31/1.55 | 3.83/1.70, 4.10/2.20, 4.20/1.66 | 1.88/1.60, 1.92/1.59 |
| SCons | 5.96/2.02, 4.77/1.91, 5.24/1.90 | 4.65/1.96, 4.45/2.29, 4.41/1.70 | The whole flow with `--private-tmp`: 6.24/5.16 |
| Meson, which finds ccache | 7.32/3.61 | 5.45/3.52 | 3.43/3.21 |

We did not time the three changes apart. By the reasons of the waits, the pause took SCons's 10.0 s for "a look after a change" to 0.3, and the other two took ccache's 38 s for "the times" to 17 to 21.

## A wait that asked for no boundary

A change to the share [waits for the held writes before it](kernel-stamps-local-files.md). Unlike other waits, that did not ask for their batch to be closed, and so sat out the timer first: 20 to 30 ms, and up to 150 in a long build.
A boundary for each such wait would cost every running compiler a checkpoint. So it now asks only while no other batch is on its way, which is once in a round trip at most.

The old and the new programs ran in turn over 60 ms, twice from an empty cache and twice after an edit, at a load of 80.

| Seconds | Local | Before | After |
|---|---|---|---|
| Python writes 60 files on the share, and a line of a local log after each. The floor is 3.6 | 0.04 | 5.77, 5.08, 5.94, 5.70 | 4.25, 3.99, 4.18, 4.04 |
| `make -j8 >log` of 60 files, with the log on local disk | 1.6 to 2.2 | 3.50, 3.13, 3.05, 2.87 | 2.44, 2.77, 3.08, 2.39 |
| Its waits, summed | | 10.3, 8.6, 7.8, 7.0 | 6.0, 5.6, 6.3, 5.8 |
| Its checkpoints | | 459 to 488 | 479 to 524 |

## What is left

Four waits for each compilation, in both. Two are true: one as the command first touches local disk after `make`'s guesses, and one after its object has been written.
The other two follow guesses of a source and a header that nobody has changed. The client holds a lease on their folder, but withholds all of its names while any batch that adds an object there is on its way.
Withholding only the batch's own names would end them. That takes a shared filter of names, and a listing whose version moves without a gap: some 200 lines in the daemon, the mount and the table that they share.

With only the two true waits, a compilation of 140 ms would take 260, which is 1.9 times local disk. So without a private folder the bar of 1.2 is out of reach.

**Go is slower with its cache declared private:** 5.15 s for 1.81 on local disk and 6.49 for 3.40, against 2.74 for 1.51 without. With a public cache, `go` waits once, is then committed, and reads under leases.
With a private one it never waits, so it goes on guessing. Its compilers and linkers map their files in `$TMPDIR` and call `fallocate`, and each of those then waits a round trip: over 4 s in all.
Ending that takes held writes that a mapping of a local file can show. Without the option, Go waits about four round trips, and some 300 times for the supervisor to make its steps in `$TMPDIR` before a creation in the cache.
