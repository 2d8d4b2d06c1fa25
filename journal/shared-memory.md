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
