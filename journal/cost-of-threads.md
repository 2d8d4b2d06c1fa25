# What real tools cost in a job, with no wait

**The problem.** 30 of the 39 flows in `bench/flows` no longer wait for the link after an edit, and yet few were within 1.2 times local disk. Nobody had profiled the runtime under threads,
and we expected to find traps and locks. **Most of it is checkpoints and the runtime's ordinary code, with threads or without.**

## The result

The step after an edit, in `ahead shell` over 60 ms, less two round trips. A quiet machine of 32 cores ran four flows at a time, each with its own lab on eight cores (`flows_at_once.py --only`).
The two commits differ only by this entry's changes, and ran in turn, three times each. These twenty are mostly the flows that were furthest from the bar. `sqlite` gains since it syncs local disk.

| Times local disk | Local, s | Before (32c31a07) | After |
|---|---|---|---|
| **The median flow** | | 1.34, 1.31, 1.39 | 1.28, 1.33, 1.28 |
| `ant` | 1.83 | 1.96, 1.87, 1.73 | 1.45, 1.55, 1.37 |
| `cargo` | 2.42 | 2.19, 2.09, 2.14 | 2.16, 2.09, 2.20 |
| `doxygen` | 0.53 | 1.11, 0.81, 1.17 | 1.11, 0.70, 1.27 |
| `dune` | 0.72 | 1.58, 1.58, 1.52 | 1.51, 1.49, 1.58 |
| `filters` | 1.18 | 3.09, 2.97, 3.28 | 2.50, 2.32, 2.68 |
| `fortran` | 0.35 | 1.34, 1.41, 1.43 | 1.26, 1.24, 1.34 |
| `git` | 0.73 | 1.32, 1.17, 1.11 | 1.31, 1.14, 1.23 |
| `gnat` | 0.38 | 1.17, 1.38, 1.26 | 1.00, 1.30, 1.25 |
| `go` | 1.46 | 2.56, 2.13, 2.13 | 2.05, 2.21, 2.56 |
| `iverilog` | 0.78 | 1.10, 1.05, 1.20 | 0.99, 1.11, 1.00 |
| `mercurial` | 1.54 | 1.10, 1.08, 1.07 | 1.00, 1.14, 1.02 |
| `model` | 4.82 | 2.28, 1.92, 1.87 | 0.95, 0.77, 1.21 |
| `mypy` | 1.36 | 1.55, 1.33, 1.52 | 1.23, 1.36, 1.17 |
| `npm` | 2.12 | 1.30, 1.29, 1.50 | 1.30, 1.46, 1.63 |
| `pools` | 1.28 | 1.85, 1.74, 1.93 | 1.72, 1.72, 1.70 |
| `pytest` | 1.27 | 1.47, 1.29, 1.35 | 1.34, 1.44, 1.30 |
| `release` | 0.34 | 1.33, 1.28, 1.33 | 1.55, 1.50, 1.31 |
| `sphinx` | 1.77 | 1.16, 1.19, 1.09 | 1.09, 1.02, 1.15 |
| `sqlite` | 1.13 | 0.22, 0.22, 0.25 | 0.31, 0.19, 0.20 |
| `subversion` | 0.76 | 1.16, 1.11, 1.19 | 1.16, 1.05, 1.19 |

**The bars are missed.** `model`, `ant`, `filters` and `mypy` gained, and `pools` a little. The rest are within the noise, and `cargo`, `go` and `filters` are still over twice local disk.
`cargo` sends 85 MB and forks a linker of 60 MB for each 4 MiB. `go` waits for its cache on local disk, and its threads queue for their process's lock.
`cargo`'s compilers also wait after an effect of its own on local disk, apparently since `MappedLooks::log_loads()` knows only checks, and not [barriers](looks-without-waits.md).

## Where the processor time goes

What the step after an edit adds in `ahead shell`, in percent of the local run's processor time. These are single samplings by `bench/flow_profile.py`, on four cores of a very busy machine.
"Program" is the tool's own code, and shows the noise: up to 15. "Other calls" are net of those that local disk makes. The deaths of checkpoints are not seen, and [add about half](everyday-speed.md#linux-no-op) to their forks.

"Before" is 7e1ed7d7. "Now" also has huge pages for heaps, and lacks the last change to filters below.

| Before, now | Times local | Program | Runtime | Copied pages | Other faults | Forks | Traps and masks | Other calls | Supervisor |
|---|---|---|---|---|---|---|---|---|---|
| `model` | 2.06, 1.04 | 8, 0 | 0, 1 | 72, 0 | 17, 0 | 4, 0 | 0, 0 | 3, 3 | 2, 0 |
| `filters` | 2.98, 2.94 | -1, 4 | 89, 99 | 14, 8 | 7, 5 | 39, 26 | 16, 17 | 16, 22 | 20, 14 |
| `pools` | 2.11, 2.57 | 0, 14 | 36, 54 | 24, 23 | 8, 10 | 38, 40 | 4, 4 | -4, 5 | 4, 6 |
| `ant` | 1.29, 1.11 | 12, 2 | 2, 2 | 11, 4 | 2, 1 | 1, 0 | 2, 1 | -1, 0 | 0, 0 |
| `cargo` | 1.85, 1.42 | 18, 0 | 23, 17 | 8, 7 | 6, 0 | 11, 7 | 3, 2 | 8, 2 | 7, 6 |
| `go` | 1.42, 1.60 | 4, 12 | 15, 19 | 1, 2 | 2, 3 | 2, 2 | 7, 7 | 8, 11 | 3, 3 |
| `npm` | 1.39, 1.17 | 11, -3 | 14, 14 | 4, 2 | 2, 0 | 2, 1 | 2, 1 | 1, -1 | 2, 1 |
| `dune` | 1.63, 1.59 | 6, 6 | 12, 12 | 9, 8 | 9, 12 | 9, 8 | 3, 3 | 11, 7 | 4, 3 |
| `mypy` | 1.69, 1.48 | 8, 4 | 8, 7 | 20, 14 | 8, 7 | 17, 13 | 1, 1 | 5, 1 | 3, 2 |
| `pytest` | 1.56, 1.62 | 9, 13 | 11, 12 | 10, 8 | 6, 6 | 5, 3 | 2, 1 | 10, 14 | 4, 4 |
| `sphinx` | 1.33, 1.22 | 8, 8 | 2, 2 | 11, 5 | 3, 2 | 4, 2 | 0, 0 | 2, 2 | 1, 1 |
| `git` | 1.52, 1.10 | 1, 3 | 39, 32 | 2, 1 | 8, 4 | 2, 0 | 5, 4 | -18, -45 | 12, 10 |
| `dune` under `ahead run`, now | 1.80 | 0 | 19 | 9 | 7 | 18 | 3 | 18 | 6 |
| `pytest` under `ahead run`, now | 2.55 | 30 | 18 | 37 | 18 | 19 | 2 | 24 | 6 |

Under `ahead run` at a terminal, `ant` and `go` were as in the shell. `pytest`, which prints as it goes, took more checkpoints; we did not find out which.

`futex`, anonymous `mmap` and the clock are not trapped, and cost what they do outside a job. Stopping the threads for a checkpoint did not show among the larger items of any profile. Spinning for a process's own lock is 9% of `go` and 17% of `pools`.

**The floor.** A process that hears from a child or a worker after it has given work to another needs a checkpoint each time ([why](cheaper-checkpoints.md#not-built)). Forks and copied pages of that kind add about 16% to `dune`, 11% to `pytest`, 27% to `mypy` and 60% to `pools`.
Counting the deaths, the processor time of those flows cannot come much below 1.2 while a checkpoint is a fork. A checkpoint that only a batch boundary has made necessary is no part of the floor, and nor is the runtime's own code.

## Batches stay open for a dear checkpoint

A count by cause showed that nearly all the checkpoints of `ant`, `yosys`, `doxygen` and the model follow a boundary. The old policy priced one at 0.1 ms for each MiB, and only after it had been taken.
But the JVM copied 8,000 pages after each fork, which is 30 ms, and `yosys` 1,600 of its 3,000.

Each process now estimates its next checkpoint from its count of faults, and the supervisor asks before it closes a batch that nobody waits for (`CutTimer::spares()`).
The batch stays open for twenty times that cost up to 150 ms, and for ten times up to 4 s. Three things bound the harm:

- A batch that holds output, a lock or a stream's end stays open for 150 ms at most.
- The process must be busy. An editor of 1 GiB that has saved a file and gone to sleep holds nothing up.
- A batch is open for at most four times as long as has passed since the last wrong guess.

| By itself, on a busy machine | Batches | Forks | System time, s |
|---|---|---|---|
| `tools.py`'s model of 1 GiB | 10 to 7 | 40 to 25, none at full size | 2.9 to 0.8; local 0.7 |
| `ant` | 13 to 6 | 23 to 18 | 1.0 to 0.6; local 0.3 |
| `fpga` | 85 to 29 | 95 to 40 | 0.85 to 0.57; local 0.2 |
| `mercurial` | 29 to 17 | 33 to 15 | No change |

**What failed.** At first the model and `ant` gained nothing. One needless rollback of `gcc` had turned the policy off for 5 s, hence the rule of four times. And a JVM's closes are remarks in the journal, which had counted as output.
We did not let the supervisor read the faults from `/proc/PID/stat`: that waits for an `execve`, which may wait for the mount.

**What is left.** A model that prints at each step still has a boundary every 1.9 s, and so [takes about twice local disk's time](beyond-checkpoints.md#a-process-of-gigabytes).
`ld` writes 4 MiB between two forks of 60 MB, whatever the clock says. A larger batch would save as much as it added to the last save, so `cargo` keeps those.

## Calls

A system call of the runtime's own costs 0.25 to 0.35 µs with the filter, and a small write made seven or eight. One or two read the clock for a refusal that had never happened. Two unblocked faults around the copy from the program's buffer, and blocked them again.
Now `read`, `write` and `stat` leave faults unblocked under the job's lock.

| µs, on a busy machine: the best of 15, and for "now" of 600, which flatters it | Local | Before | Now |
|---|---|---|---|
| A write of 100 bytes | 0.35 | 2.0 | 1.4 |
| A read of 4 KiB of a file that the job has written | 0.27 | 1.8 | 1.0 |
| A write and a read of a pipe | 0.4 | 3.5 | 2.3 |
| A write to `$TMPDIR` | 0.35 | 3.1 | 1.9 |

A program with threads also trapped at each read or write of a pipe, for 1.6 µs, so that a cancelled thread could be unwound. That has not been needed since [a thread is moved to its own code](cost-of-a-process.md#traps).

**A bug on the way.** A `SIGSEGV` that was sent just after the other signals had been blocked took that mask for the program's, which then could not be ended by `SIGTERM`. `test_sent_faults.py` found it at its first run.
Twenty more runs found the same on the way out of a call, where the thread no longer counts as inside. Only a mask with `SIGSYS` tells that moment apart.

| Not built | Why |
|---|---|
| No mask at all around the job's lock | It would save about 0.5 µs more. But Ctrl-Z would often stop a process with the lock, which is then continued and stopped again by `SIGSTOP`, and a shell can tell |
| Cheaper hooks for the store log | With none at all, calls were about a tenth cheaper, within the noise |
| Asking about mounts only after the process may have heard of something | It costs 0.25 µs for each path. But a process can read the clock without a call |
| Patching Go's static programs | Traps and signals are 7% of `go`. Each program would need its own copy of its code |
| A small mapped file as plain memory | `git` spends about 5% on a `memfd` for each loose object that it has just written. It would need its file at the first `madvise` or `mprotect` |
| Finer locks within a process | `open` and `close` change the table that a checkpoint must find whole: see [cliffs-of-processes](cliffs-of-processes.md#threads-that-queue-for-their-processs-lock) |

## Filters

`cat | tr | awk | cut` took 3 to 4 times local disk. `awk` reads 4 KiB and writes as much, `cut` sees that, and so `awk` forked for every read: 2,300 times for 21 MB.

- A process that has an edge for a write needs no other for the same write. If that is undone, the first edge takes the reader back.
- A reader also hangs back for a writer that guesses nothing itself, but depends on its own source.
- Reads of one write share a record, since a shell's `read` takes one byte at a time.

The first two took that pipeline from 1.3 s to 0.5 or 0.7, against 0.3 locally, on a busy machine. They were not measured apart.

What is left is a fork in each stage for each 64 KiB. The last stage's writes to the share are guesses, and every stage before it comes to depend on them by way of the room in its pipe.
We worked out a rule with a vector of each process's own guesses, which would end those forks only where the last stage does not write to the share, and did not build it.
