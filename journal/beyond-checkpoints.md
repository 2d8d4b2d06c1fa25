# Processes that get no checkpoint, and those for which a wait is better

Such a process waits a round trip at each guess. We went through every reason in `find_obstacle()` (`runtime/checkpoint/checkpoint.cc`). `--explain` now names the one that applied.
Times are over 60 ms with relayed output, on four cores of a busy machine, and single runs unless it says otherwise.

## Ended

**A limit on processor time.** A queue's `ulimit -t` of one day turned running ahead off. The reason was that a wrong guess which spins earns a `SIGKILL` or `SIGXCPU` that "cannot be told from an outsider's". It can:
the supervisor reads the dead process's clock and limit before it reaps it, and a caught `SIGXCPU` has `SI_KERNEL`. Either is then the process's own doing, and a rollback takes it back. A build of 24 files went from 2.9 s to 0.7.

| Option | Outcome |
|---|---|
| Checkpoint only while the limit is a minute off | Not built. In an outage a wrong guess can spin for any length of time, so time would decide what is true |
| Lower a resumed checkpoint's limit by the time already used | Not built. Its children would inherit the lower hard limit, and nobody could raise it again |
| The supervisor sends the signal when the sum of both times reaches the limit, once that time is confirmed | Chosen. It comes up to half a second and a round trip late |

**`mlock`.** A clone inherits no locks. The runtime remembers up to 256 pages that may be locked, asks the kernel about each before a fork (`msync` with `MS_INVALIDATE` gives `EBUSY`), and the checkpoint locks those before it parks.
So gpg's keys stay out of swap in its checkpoints too.

**`F_SETOWN` on a socket.** The relay passes its signals on during a rollback, as for a terminal. We first left the socket with the relay, but a sender within the job could tell the delay, so the resumed process takes it over.

## Left

| Reason | Can it be ended? |
|---|---|
| System V memory, and named memory that only the job uses | It cannot be made the job's own: any process of the user can attach it by its key or name at any moment, and the kernel asks nobody. Linux allows that even after `IPC_RMID`. Named memory does not bar checkpoints: it is write-protected, and only a store waits. System V memory could be treated so too, if `shm_nattch` were hidden or waited for, since checkpoints would count in it. That is not built |
| `SEM_UNDO` | We once kept the kernel's sums ourselves, and barred checkpoints only while one was not zero. That was wrong: anybody's `semctl` clears the kernel's sum and not ours, and no call reads it back. The relay of a rolled-back process then kept the difference, so a parent that looked straight after its `wait` found the old value. It had gained little: a package built with both kinds of fakeroot went from 34 s to 29. Checkpoints could share the adjustments by `CLONE_SYSVSEM`, but a killed process's parent would then have to wait for all its checkpoints and relays to die |
| `mlockall`, or over 1 MiB of `mlock` | Not usefully. The checkpoint would have to lock its own copy of all of it, at every fork |
| `F_SETOWN` for a pipe, for a second descriptor, or with `F_SETSIG` | The first two could be, with a list of owned descriptors. With `F_SETSIG` signals queue, and nothing tells how many a dead owner has missed |
| `mq_notify`, `io_setup`, a timer of processor time | The kernel keeps a registration, a ring or a count for the real process, and has no call that reads it back |
| Not dumpable | No. A rollback must trace the process to keep its pid and signals |
| Pinned memory: a robust mutex held, `SIGSEGV` ignored | No. The kernel writes there, or would kill the process, where the runtime needs a fault |
| A real-time signal sent by `kill`, or repeated by a timer | No. A clone may have its own copy of it, and such signals do not merge |
| A `vfork` child, a thread in a call that outsiders see, a contended call | They last for one call |

## A process of gigabytes

A model with 1 GiB of state made scattered stores, and read and rewrote a small file at each of 40 steps. It takes 2.1 s on local disk here. The rule for forking assumed 1 µs for each page that is copied after a fork.
The process now measures its own system time, and found 4 µs: a second for each fork.

| Change, each added to the last | Seconds | System time |
|---|---|---|
| Before | 16.4 | 11.4 |
| The measured cost decides, and a fork that has not paid doubles the next one's bar | 12.8 | 4.6 |
| A batch stays open for six times the cost of a fork in it, up to 1.5 s | 8.6 to 10.1 | 4.1 to 5.2 |
| A checkpoint that fits under the cap whatever it copies is not ended early | 6.2 to 7.1 (three runs) | 4.9 to 5.4 |
| Its predecessor, which only awaits a verdict, does not count against it; up to 1.9 s | 4.4 to 4.6 (three runs) | 3.3 to 3.5 |

**Wrong guesses.** That waiting would cost one round trip a step: it costs two, one for the read and one for the truncation, so waiting alone takes about 7 s. That the last batch's cost should set the next one's length:
waits close many short batches in between, so the fork's own batch must be the long one. And 1 GiB with its page tables is just over half of the default cap, which closed every such batch at once.

What stands in the way now is the copy itself: two forks at a second each. Copying all pages at once with `MADV_POPULATE_WRITE` took 0.84 s against 1.09 in a trial of its own, too little to build.
Later runs, two at a time on the same cores, took 4.9 to 7.3 s against 2.1 to 2.5. The price is that the job's output and saves lag by up to 2 s while such a process forks, unless somebody waits for them.

A model that does not print now forks at its full size once in 4 s at most: see [cost-of-threads](cost-of-threads.md#batches-stay-open-for-a-dear-checkpoint).
