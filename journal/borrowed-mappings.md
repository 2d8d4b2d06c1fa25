# Borrowed mappings

**The problem.** A store to shared memory can be neither trapped nor undone, so a process that had any waited at every
guess, and a file of the share that was mapped went through the mount, with an `open` and an `fsync` at each lock.
Nearly always nobody else has those pages.

| Option | Outcome |
|---|---|
| Keep the real mapping, and save its bytes with each checkpoint | Not built: a job that is killed leaves guesses in the file |
| Write-protect it while a guess is open, and wait at the first store | Not enough: a database stores in every transaction, and Java at every class that it loads. It serves memory that really is shared: see below |
| A private copy that is merged at locks, with no loan | Not built. It would serve SQLite, even on two machines, but LMDB keeps a mutex in its mapping: two jobs on one machine would corrupt it |
| A private copy while nobody else on the machine has the file | Chosen |

Seconds at 60 ms, one run each on a busy machine, whose disk makes local `fsync` vary tenfold:

| | Local disk | Before | After |
|---|---|---|---|
| SQLite, WAL mode, 20 inserts | 0.02 to 0.11 | 27.8 | 0.19 |
| The same, 5,000 inserts | 11.3 | not run | 0.70 |
| Ten processes, one insert each | 0.08 to 0.35 | 56.8 | 0.23 |
| gdbm, 2,000 keys | 0.03 | 7.4 | 0.22 |
| javac, 40 classes | 0.5 to 1.4 | 42.5 | 1.2 to 1.9 |

**When stores are written.** Before every call but a few that only look. Then nobody can have learned anything later
than the stores that were written, and a process that is killed has only stopped a little earlier. We compare with a
twin: 32 KiB take about a microsecond, no store faults, and other threads may go on. `munmap` is not trapped in general,
so these mappings lie in a range for which the filter traps it.

**Who else has the file.** For local disk the kernel's lease says so. A lease on the mount would cost two round trips a
mapping, and SQLite makes a new file at every start. So job and mount each put a read lock on a byte of the cache's
index, and then look for the other's.

**What we got wrong.** Java closes its file as soon as it has mapped it, and a lease takes a descriptor: the first try
changed nothing for javac. Every Java also opens the files of all others as it starts, so a local file is borrowed
whenever a checkpoint is wanted, and not only once.

Two independent reviews found more within ten minutes. A process that also had real shared memory could tell of its
stores without a call. A `vfork` child waited for a file that its sleeping parent had. Death by `SIGALRM` lost stores. A
second, read-only mapping did not show them. And a mapping that had been made unwritable let a checkpoint through.

`F_GETLK`, which SQLite asks at every start, is now a lock that the server refuses as any other, but does not take.

## Memory that really is shared

A pool of Python workers shares a few semaphores, and touches them between tasks. Rolling back all who share a page
together would need one checkpoint for the group. Instead such memory is write-protected for a checkpoint, and the first
store waits: a round trip for each task, rather than for each file. Four workers reading 60 files went from 3.2 s to 0.7
(0.07 on local disk). The danger is a store that cannot fault: by the kernel or the runtime, or with `SIGSEGV` blocked.
Those that we can see wait, and lift the protection first.

We first guarded all shared memory, and two reviews showed that the class has no end: the kernel stores into robust and
priority-inheriting mutexes, in `FUTEX_WAKE_OP`, and in a dozen calls that are not trapped, and a signal cannot be put
on a guarded stack. So only mappings of exactly a semaphore's size are guarded, which are too small for a mutex. All
else waits, as before.

## Locks between a job's own processes

The server used to decide those too, so every conflict was a refusal and a rollback, and the lock then stayed hot. Three
loops of `sqlite3` inserting 15 rows took 19.7 s, against 0.07 on local disk. The job now remembers its own locks, and
one that meets another depends on it and gets `EAGAIN`, or sleeps: 0.21 s. The table needs no undo. Since the server
checks every lock that is taken, a rollback simply forgets the owners that it touches.

## A lost update

In an hour of the audit, a counter in a mapped file lost an increment in 2 rooms of 4,049, each time just after a loan
had been recalled. The process that wanted the file noted its mapping, and then needed a checkpoint before the kernel
had made it. A checkpoint looks in `/proc` for shared memory that is still there, found none, and forgot the note; so no
lock refreshed that mapping again. We found it by reading, and then made it happen every time with a child that moves
the file's offset under a guess.
