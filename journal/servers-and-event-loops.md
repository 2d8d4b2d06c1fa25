# Build servers, event loops and their sockets

**The problem.** After an edit, `pool` took 13.4 times local disk's time, `bazel` 8.3, and `gradle`, `fakeroot`, `filters` and `cargo` over 2.
`--stats` sums waits by reason, and misses a server that an earlier job has left. So we patched the runtime, for the time being, to append a line for each wait and each fork: the time, the program, the call and the path.

All figures are from `ahead shell` over 60 ms, on four cores of a machine at a load of 40 to 90. Trust the counts more than the seconds.

## What was changed

| Change, by itself | Flow | Before | After |
|---|---|---|---|
| A socket that no checkpoint has had closes at once | `pool` | 5.7 s, 5.6 | 2.2 s |
| An epoll set without kernel members ignores held streams | `futures` | 3.6 s, of which 1.95 waiting | 1.8 s, none |
| What a vfork child closes is not held (for this flow, measured with the row above) | `bazel`, first build | 127 to 145 batches | 11 to 35 |
| A relay shows its server's working directory | `bazel` after a rollback of its server | A new server | The same server |
| A large process waits for the supervisor in place of a fork | `bazel` | 6.9, 6.8, 6.9, 6.6 s; 79 to 91 forks of the JVM | 5.6, 5.5, 5.3, 4.8 s; 41 to 48 |
| Loads from mapped libraries go behind a barrier | `cargo` | 1.6 s of waits, summed | None; the clock hardly moved (6.0 s, 5.9) |
| A blocked writer wakes only for room enough | `grep \| while read` | 13% of the processor time | None |
| Antecedents are stored only if they rise | The same | The store hook took 8% | 3.5% |

With all of them, and others' changes since 43554922, in three alternating runs. Each figure is the share's seconds over local disk's.

| | Before | After |
|---|---|---|
| `pool` | 4.53/0.38, 4.69/0.42, 4.39/0.28 | 2.03/0.32, 2.00/0.33, 2.07/0.43 |
| `futures` | 3.37/0.35, 3.66/0.40, 3.20/0.23 | 1.57/0.33, 1.32/0.29, 1.71/0.37 |
| `filters` | 2.10/0.74, 3.44/0.89, 3.18/1.03 | 2.13/0.85, 2.17/0.82, 2.47/1.00 |
| `fakeroot` | 1.62/0.76, 1.37/0.78, 1.43/0.68 | 1.83/0.94, 1.70/0.85, 1.82/0.94 |

## Closes

**Our wrong guess** was that `pool` paid for its Unix sockets. Those cost one round trip for each task, and most of the rest was the closes.
The last close of a socket was always a held effect, since a checkpoint may keep the socket open. The journal is one queue, so that record lay behind the other workers' changes. Even the manager, which never touches the share, then waited a round trip at its next `accept`.

If the process is committed, and no checkpoint, child or supervisor has ever had the socket, the kernel's close is the end. It is then a call like the `connect`. A discarded checkpoint still counts, since its clone dies later.

The close of any other descriptor of the kernel's also marked the whole job as having a held stream, even the close of a free number by `close_range` in a vfork child. Every `epoll_wait` then waited, since it polls the set's own descriptor. That was the cliff of asyncio.

## Bazel

We first took its 8.3 for a cliff of 32 threads, and could not reproduce it with `--jobs=32` or `-XX:ActiveProcessorCount=32`. Then one run's second build had 271 processes where the others had 20: the client had restarted the server.
A JVM is rolled back if `/tmp` or the mounts change as it starts, its relay then showed `/` as its directory, and the client takes that for a moved workspace. `--chaos 40` brought it about in both of two runs.
The measured runs had nine labs starting and ending beside them, and their 12.5 s would fit a first build, so we believe that this was the cause. We did not run that measurement again.

What is left is the JVM's checkpoints. Each takes 15 to 25 ms to fork, and other processes' waits for the supervisor were about as long. With `await-supervisor` half of them go. The rest follow a compiler's guess, which starts the count again.
`gradle`, `npm`, `go` and `ant` did not differ beyond the noise, in one run each way.

## What stays

| Flow | Floor | Why |
|---|---|---|
| `pool` | About 5 times local disk | Each worker writes a report and then connects: 15 round trips, and 8 more at the start |
| `futures` | Not found; it takes 4 to 5 | No waits. The forks of its 820 checkpoints, and the pages copied after them, add 1.6 times local disk's processor time |
| `fakeroot` | About 2 | Three round trips, and a checkpoint on each side for each message. Nothing was tried |
| `filters` | About 2 | A read of one byte costs about 1 µs more than on local disk, and no one part of that stands out. Each stage forks for each 64 KiB |
| `cargo` | About 2 | Processor time, as [before](cost-of-threads.md) |

| Not built | Its price |
|---|---|
| A Unix listener as a channel | TCP's mechanism does not fit. It connects a queued socket again when its listener turns real, and a Unix socket cannot be disconnected. A new one would have the supervisor's credentials, and a socket pair no address |
| Refusing a JVM the creation of its counters' file, and not only the mapping | It would spare a round trip or two at each start: 0.5 s of the 3.7 that `javac`, `jar` and five runs of `java` take. But it widens a difference from Linux |
| `mlock` without a wait | It looks exact up to the 1 MiB that a checkpoint locks again. But `gpg` would then wait at its agent's socket instead |

## Other tools that we tried

One run each, after an edit, in seconds on the share and on local disk.

| Tools | | What they wait for |
|---|---|---|
| gnuplot and dot | 1.0, 0.9 | Nothing |
| rsync, zstd and xz | 0.5, 0.3 | Nothing |
| Tcl, vim and jq | 0.8, 0.4 | Nothing |
| Ruby's and Perl's `open3` | 0.6, 0.25 | Nothing |
| valgrind and gdb | 3.7, 2.8 | Their starts, as plain programs |
| Node with children, workers and its own server | 0.9, 0.5 | `bind`, and `/proc/meminfo` once |
| A script that calls `ps -p` 20 times, among others | 2.6, 0.7 | Each listing of `/proc` |
| gpg signs and verifies 40 files | 6.8, 0.8 | Two round trips for each: `mlock`, and its agent's socket |
| `multiprocessing` with two queues and a lock, by `fork` and then by `spawn` | **6.3, 0.16** | `fork` takes 0.5. With `spawn` the semaphores keep their names in `/dev/shm`, so outsiders can reach them. Each store then waits, also while the worker holds the lock |

## ipc2 and listener2

No wait mends either, and both stay. In ipc2 the outsider has already used the semaphore when the job learns that it needs the real one, and to take it before the round trip would show outsiders a wrong guess.
In listener2 the job could wait until its own connections have been accepted, but the process that passes the listener on is often the only one that would accept them.
