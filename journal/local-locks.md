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
