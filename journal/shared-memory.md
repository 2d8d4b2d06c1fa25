# Shared memory as a journalled object

**The problem.** A process that shared memory with another could not store there under a guess. `stalls.py` counted the
round trips for 20 repeats of an idiom: 56 for a Python process pool, and 128 for anonymous shared memory. Two writers of
an SQLite database in WAL mode broke each other's [lease](mappings.md), and then took seconds for a row.

| Option | Outcome |
|---|---|
| Checkpoint all who share memory at one instant, as threads are | Not built. A checkpoint ends whenever an effect is seen, so each message in a pool of 32 would fork 32 processes, unless the group became one actor in the journal. A stopped or unclonable member would stall all, and a worker that never looked would be rolled back |
| Private copies, merged at calls | Not built. A semaphore changes hands with no call |
| Take access away from outside, by `userfaultfd` or by truncating a file | Not built. The first cannot trap loads without discarding the pages, and containers forbid it. The second loses the stores that race with it |
| Pass ownership by page protection, with a last-writer stamp and undo records | Chosen: `run/state/regions.h` |

The last needed nothing new in the rollback: a region is one more object with a stamp, like a pipe. It also keeps promise 4
as strict as for pipes, which the first could not. Write protection turned out to be its special case, for memory that
nobody may own, and waiting is what every hard case falls back to.

## What it replaced

A lease used to belong to one process. It was broken by `fork`, by a second mapping, by a partial `munmap` or `mprotect`
and by any write of another process, and each checkpoint copied its pages. A lease now needs no undo at all. Its stores
become writes before anybody else can look, so its pages are only a cache of the file, which is read again after a rollback.

## What it took

- **A stack of the runtime's own for signals** (`kernel/handler_frame.h`). Anonymous shared memory could not be protected
  before, since it may be a coroutine's stack.
- **`SIGSEGV` that only seems blocked.** libc blocks every signal around `pthread_create` and `posix_spawn`, which cost a
  round trip each.
- **A futex queue in the job.** We first meant to wake all waiters spuriously after a rollback, which the manual allows.
  But a wake-up that comes with no store, as in the Linux Test Project's own checkpoints, would be lost with its waiter.
- **Proof that a semaphore is private.** It has a name for some microseconds, and a program may give that name to an
  outsider before it unlinks it. The kernel grants a write lease only if no other description is open, and on a file with
  no name nobody can notice the question. Named memory in `/dev/shm` can be opened at any time, so stores to it still wait.

**What we got wrong.** Two workers of a pool asked that question at the same moment. The second took "being asked" for "no",
and went to sleep in the kernel's queue, which kept the semaphore from ever counting as private.

Three more came out under forced rollbacks, after the first version had passed its tests and the differential audit. The
Linux Test Project's `mmap05` overflowed the runtime's stack: opening a lease took a guess, whose checkpoint tried to open
everything again. `tests/system/programs/sharers.c`, which does all that can pin a process, lost an update in one run of
fifty: a `vfork` child had broken a lease for its parent, and taken the hold on the file with it into `execve`. Looking for
that, we found that a call without a clone could give a region up while it awaited its verdict.

## What it gained

Round trips beyond local disk's time, by `stalls.py` at 200 ms, whose limit is 5. The busy machine had twice as
much to run as it had cores. The quiet one had 32 cores, and made six runs:

| 20 repeats of | Before, busy | After, busy | After, quiet |
|---|---|---|---|
| A task for a Python process pool | 56.5 | 5.3 to 6.5 | 3.7 to 4.1 |
| Two children that store to anonymous memory | 128.5 | 2.8 to 3.1 | 1.0 to 1.3 |
| Two SQLite writers in WAL mode | not run | 4.1 to 5.0 | 9.3 to 22.3 |

So the SQLite writers miss the limit where they really run at once. Their waits are named "local effects before a change"
and "testing a lock". We suspect that what a lease writes back is undated, but have not shown it.

Two `sqlite3` processes insert 1,500 rows each in 0.37 s over 60 ms. A pool no longer waits, but takes about six
checkpoints for each `map`, since each message is an effect that another process sees. Letting the members of a pool keep
their checkpoints through each other's messages would spare most of those. It was not built: it would roll back a worker
for a guess that it had not heard of.

## What it did not gain: a JVM's counters

Every JVM maps `/tmp/hsperfdata_USER/PID`, which `jstat` and every other JVM open by name. Its main thread stores there
between any two class files that it writes. An outsider must not see the store before the first file is saved, nor the
second file before the store. That is the alternation which no design can hide, at a round trip for each turn: javac takes
5 s for 40 classes against 2.8 s with `-XX:-UsePerfData`, and Ant 39 s for 200, where local disk takes 1.6 s. Ant pays about
three round trips for each class, of which we can show only one to be forced.

| Option | Why not |
|---|---|
| Hold the stores as outside effects | The process would not wait, but each class file would go behind a barrier, which takes as long to save |
| The same with no barrier, while inotify shows that nobody has opened the file | Whoever opens it just after a commit sees the file and not the store before it |
| The kernel's lease, to hold up whoever opens it | It fails an `open` with `O_NONBLOCK`: see [mappings](mappings.md) |
| Let the job own mapped files in folders that the user declares private | A job that is killed would leave guesses in them, and the JVM's own option is no more trouble |
