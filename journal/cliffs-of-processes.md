# Cliffs of processes

Each kind was first reproduced by a small program. Times are seconds over 60 ms, one run each, on four cores of a busy machine. The waits are from `--stats`, and are steadier.

## A database that maps gigabytes

LMDB maps as much as it may ever need. A mapping of over 32 MiB had no lease, so the job used the file through the mount, and each call on it took round trips.

| 30 transactions in a map of 100 GB | Local | Before | Now |
|---|---|---|---|
| A read-only map, and `pwrite` | 0.14 to 0.26 | over 25 | 0.36 |
| `MDB_WRITEMAP`, in a sparse file | 0.08 to 0.23 | 5.4 | As before |

A read-only one now has a lease of its first 24 MiB. The rest has no access, and touching it breaks the lease, as touching beyond a file's end always did. Stores are found by comparing pages with a shadow
before each call, so the lease is filled and compared only as far as faults have reached, in powers of two. One that has never been writable is not compared at all.

When the kernel itself may touch the pages, no fault can extend the lease, so it is broken. Two things looked like that and are not: holding a robust mutex, which LMDB does in every transaction, and `madvise` with a mere hint, which bbolt calls.

**Writable mappings stay on the mount.** Those of 256 MiB and more had such a lease at first, and `MDB_WRITEMAP` took 0.35 s. But if the servers refuse stores to a lease, the job ends (B6), where the mount gives an error at `fsync`.
Speed may not widen a known bug, so that was taken back. A second reading found the same through `mprotect`, which now breaks a partial lease before it allows stores. `tests/system/jobs/test_errors_without_a_call.py` has both.

**Not cured:** a database that has grown past 24 MiB, and a map of 128 GiB or more, which does not fit where the filter watches pointers. Both need pages that are kept one by one, with stores found by faults.

The simulator has no `mmap`. `tests/system/mmap/test_huge_mappings.py` runs under `--chaos`, and catches a planted bug that leaves the lease unbroken for the kernel. The recorder has no trial of it.

## A process group for each command

Of nine ways to run short commands in groups of their own, with and without ignored signals, two kinds waited for the group. Ignoring signals cost nothing in any.

**The parent repeats its child's `setpgid`,** as shells with job control do. After a `vfork` the parent has guessed since the birth, so it waited. But a call that finds the child in that group already changes nothing, and is now only a look.
The flow `expect` waited 2.2 s there, and now none: 1.5 times local became 1.06.
A second reading found that such a call succeeds after the child's `execve`, as it did before, where Linux gives `EACCES` (group1). Refusing it without a wait would need the `execve` to be a fact that a rollback undoes, which was not tried.

**`setsid` after a guess,** as in `setsid(1)`, or Python's `preexec_fn=os.setsid` with `cwd`, still takes a round trip each (40 commands: 3.1 s for 0.16). A checkpoint stays in the old session, so the step could be undone inside the job.
But the first real process stays as the [relay](process-identity.md), and a session's leader cannot leave its group. If the true run made no session, an outsider's `kill -- -PID` would then reach a process that leads no group. That is not exact, so it was not built.

## A large process that starts many commands

Such a process [forks a checkpoint only if that beats waiting](large-processes.md), going by how long its last fork took and how many guesses it has made since. Two faults made it wait for ever. The fork was timed by the clock, so one that was preempted
looked dearer than a round trip. And hearing from a child is no guess, so nothing counted towards another try. The fork is now timed by the processor, and every wait counts.

| 60 commands from 600 MB | Local | Before | Waited | Now | Waited |
|---|---|---|---|---|---|
| By `fork` | 3.8 to 4.0 | 11.5 | 3.9 | 5.3 | 0 |
| By `vfork` | 0.9 to 1.8 | 5.0 | 3.2 | 3.1 | 0 |

What is left is one fork for each command, which promise 4 asks for.

## Threads that queue for their process's lock

Eight threads on four cores, each opening, reading and closing 20,000 files, take 1.5 to 2.0 s where local disk takes 0.23 to 0.5. That is about the pace of one thread. In the flows `npm` and `go`, spinning for the lock was
about 3% of all samples, the local runs included. **It is not cured.** No way of waiting helped:

| Tried | The eight threads, s | `npm` and `go` |
|---|---|---|
| No spinning while the holder stalls or forks | Not run | As much spinning as before: the holders are in the kernel, making local files |
| Spinning a tenth as long | 2.0 and 3.0 | In `npm` the time moved into `futex`; `go` gained a little |
| Looking ever more rarely, so that one thread makes several calls in a row | 1.6 to 2.5 | Not run |

The cure is to hold the lock for less, and `open` and `close` change the table of descriptors that a checkpoint must find whole. One cause of long holds did go: in a program with threads every `read` trapped, and so did
libuv's `statx` ([why](cost-of-a-process.md#traps)). One thread's 20,000 files went from 0.23 s to 0.12, against 0.10 on local disk. The eight threads' time hardly moved.
