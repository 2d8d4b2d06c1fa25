# Borrowed mappings

**The problem.** A store to shared memory can be neither trapped nor undone, so a process that had any waited at every guess, and a file of the
share that was mapped went through the mount, with an `open` and an `fsync` at each lock. Nearly always nobody else has those pages.

| Option | Outcome |
|---|---|
| Keep the real mapping, and save its bytes with each checkpoint | Not built: a job that is killed leaves guesses in the file |
| Write-protect it while a guess is open, and wait at the first store | Not built: exact, but a database stores in every transaction, and Java at every class that it loads |
| A private copy that is merged at locks, with no loan | Not built. It would serve SQLite, even on two machines, but LMDB keeps a mutex in its mapping: two jobs on one machine would corrupt it |
| A private copy while nobody else on the machine has the file | Chosen |

Seconds at 60 ms, one run each on a busy machine, whose disk makes local `fsync` vary tenfold:

| | Local disk | Before | After |
|---|---|---|---|
| SQLite, WAL mode, 20 inserts | 0.02 to 0.11 | 27.8 | 0.19 |
| The same, 5,000 inserts | 11.3 | not run | 0.70 |
| Ten processes, one insert each | 0.08 to 0.35 | 56.8 | 0.23 |
| gdbm, 2,000 keys | 0.03 | 7.4 | 0.22 |
| javac, 40 classes | 0.5 to 1.4 | 42.5 | 1.9 |

**When stores are written.** Before every call but a few that only look. Then nobody can have learned anything later than the stores that were
written, and a process that is killed has only stopped a little earlier. We compare with a twin: 32 KiB take about a microsecond, no store faults, and
other threads may go on. `munmap` is not trapped in general, so these mappings lie in a range for which the filter traps it.

**Who else has the file.** For local disk the kernel's lease says so. A lease on the mount would cost two round trips a mapping, and SQLite
makes a new file at every start. So job and mount each put a read lock on a byte of the cache's index, and then look for the other's.

**What we got wrong.** Java closes its file as soon as it has mapped it, and a lease takes a descriptor: the first try changed nothing for javac.
Every Java also opens the files of all others as it starts, so a local file is borrowed whenever a checkpoint is wanted, and not only once.

`F_GETLK`, which SQLite asks at every start, is now a lock that the server refuses as any other, but does not take.
