# Locks on local disk, and the turns that they take

**The problem.** A lock on a local file waited for everything before it, and an `fcntl` lock then kept its process from
being checkpointed, since a clone does not inherit it and a rollback would drop it. Gradle holds such locks on its caches for
the whole build. Over 60 ms it took 66 s against 2.9 s on local disk (a busy machine), and `--explain` put 58 s of that down
to "a process that cannot be checkpointed".

| Who holds an `fcntl` lock | Outcome |
|---|---|
| The process, and the clone takes it over at a rollback | Not built: a write lock cannot be handed over without a gap |
| The supervisor, as an OFD lock | Not built: an outsider's `F_GETLK` gives the pid -1, which a program may pass to `kill` |
| A thread of the supervisor with its own table of descriptors | Chosen. Outsiders see the supervisor's pid |

A `flock` needs no thread, since it belongs to the open file, which the supervisor can share. Between the job's own
processes an exact table decides (`run/state/local_locks.h`), so locks in `$TMPDIR` are no guesses at all.

**A lock is not like other effects.** The servers check a batch's guesses before the supervisor makes its effects. For a
lock that is the wrong way round: what is read on the share under it must be checked after it is real. So a guessed lock
raises a barrier at once, where other effects raise one only for a change.

**Two lost updates that this work found.** Both were there before it, with `mkdir` or `ln -s` as the lock.

- The same reasoning holds for a name that serves as a lock. A barrier after every creation would cost a round trip for
  each file that `cp` brings from the share to a cache. Instead the supervisor watches the folder from before the batch is
  sent, and fails the creation if an outsider has freed that name meanwhile (`output/name_watch.h`).
- Three programs that each added 15 to a local counter under a lock reached 40 to 44 in 11 runs of 12. A file that was open
  for writing had been taken for the job's own log, whose size and times are not checked.

## How many turns

Barriers used to be counted by the batch, and any process could raise one. But the journal is one queue, so eight compilers
that each alternate between ccache's folder and the share made eight times the turns that their causal order needs. Now a
barrier for an effect of an earlier turn is free, and a process that would begin a new turn, while two are queued already,
first lets the other running processes catch up. `--stats` counts the turns, as `barriers`.

| 61 hits in ccache's cache, over 60 ms | Turns | Seconds, on a very busy machine |
|---|---|---|
| `make -j1` | 63 | 4.5 |
| `make -j8`, whose floor is about 10: eight waves, and the same two more | 12 | 1.3 to 1.5 |
| `make -j8` with the cache declared private | 0 | 0.6 |
| `make -j8` on local disk | | 0.25 to 0.3 |

The floor is the speed of light: each compile's object may be saved only after its entry in the cache has been touched, and
that only after the objects that make had waited for. Sorting the journal by causal depth would reach it without any process
waiting. We did not build that, since positions are compared in some fifty places.

## Folders that the user declares private

Only the user can say that nothing else uses a cache. But two jobs of one user with one configuration would each take the
folder for their own, and the second to make a name would be ended.

| Option | Outcome |
|---|---|
| A job locks the folder for as long as it lives | Not built: a shell that is left open would keep every other job from having it |
| The second job waits for the first | Not built: two builds side by side would take turns |
| A job claims the folder when it comes to it, and lets go when it is idle. Two that meet both treat it as outside | Chosen (`output/declared_folders.h`) |

## What is left of Gradle and Bazel

`ahead run bazel build` never ended: the client restarts its server unless `/proc/PID/cwd` is the workspace, and a job's working
folder on the share is not the kernel's. A session leader that listens on a socket now enters it for real. Doing so at `setsid`
would have cost every terminal and sandbox a round trip.

With their locks guessed, both tools still took 9 to 14 times local disk's time after an edit (single runs on a very busy
machine). Nearly all of their waiting was then for stores to the JVM's counters, a shared mapping in `/tmp/hsperfdata_USER` that
`jstat` can read. With `-XX:-UsePerfData` a first Gradle build waited 3 s in all, where it had waited 108 s, and took 13 turns.
Running ahead of that file needs a lease on a local file, as there is on one of the share.

## Fossil, and Subversion under `ahead run`

Fossil reads its settings from a SQLite file in the home folder between statements on its two databases on the share. Each read takes and frees a lock on local disk, and each statement takes and frees locks on the share.
Outsiders can test both, so the turns are true: the local lock may be taken only once the share's last unlock is real, and the next lock on the share only after that. One statement at a time, they cannot be shared.

Subversion prints a line for each file that it checks out. Under `ahead run` each line must be shown before the next file is sent, which is one true turn for each file.

Single runs over 60 ms from an empty cache, at a load of 35 to 50:

| Seconds | Local | Job | Its turns | With the remedy | Plain mount |
|---|---|---|---|---|---|
| The flow `fossil` | 0.36 | 47.6 | 1,490 | 2.25 and 13 turns, with `--private` for the home folder | Not run |
| The same with one commit of 10 files | 0.09 | 12.6 | 428 | | 31.4 |
| The flow `subversion` with 60 files, under `ahead run` | 0.19 | 4.7 | 73 | `ahead shell` takes no turn | 121.4 |

Many of Fossil's turns have nothing to send, so they average half a round trip. What is left with `--private` is its `fsync` of that file, which waits anywhere on local disk.
The supervisor could keep a shared lock from one read to the next, and spare nearly all the turns. But an outsider's write lock would then be refused while no program holds the file, so we did not build it.
