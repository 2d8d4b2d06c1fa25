# One table of mappings

Leases and write protection have since become [regions](shared-memory.md), which several processes can share.

**The problem.** Mappings had five mechanisms: [borrowed](borrowed-mappings.md) files of the share, borrowed local files,
guarded semaphores, watched copies, and mappings that keep a lock. Since `munmap` was not trapped, each guessed what was
still mapped, by parsing `/proc/self/maps` or probing with `msync`, and one wrong guess had lost an update. Several
documented limits also broke promise 1. An outside `SIGKILL` lost stores, a stopped process kept a file from everybody,
and an outsider's `open` of a local file could fail with `EWOULDBLOCK`, or outwait the lease and end the job.

## Knowing what is mapped

| Option | Outcome |
|---|---|
| Trap every `munmap` and `mprotect` | Not built. malloc, the dynamic loader and garbage collectors would pay a signal for each |
| Put the mappings that matter in one range, and trap the calls only there | Chosen. The filter already had such a range |

A program that insists on another address gets a second seccomp filter, which traps those calls everywhere in that
process. So the table is always exact. That made `mremap` of a copy, `MADV_DONTFORK` and `MADV_WIPEONFORK` simple.

## Files of the share

A lease's pages used to be the holder's private memory, so that a checkpoint kept them for nothing. They now lie in the
job's memory. When the holder dies, the supervisor writes its last stores, before it releases its locks. When the holder
is stopped, the supervisor writes them and lets others have the file, having first queued a signal for each thread, so
that none runs again before the mapping is real. The price is that a checkpoint must copy the pages.

## Local files

| Option | Outcome |
|---|---|
| Keep the kernel's lease | Removed. Nothing can keep it from failing an `open` with `O_NONBLOCK`, as `grep -r` and `tar` use |
| Hold the stores with no lease, and learn of outsiders from inotify | Not built. An outsider that maps the file in between loses updates, which is worse |
| Keep leases for a folder that the user declares private | Not built: there are no such folders yet. It would win back the rest of javac's time |
| Map it for real, and write-protect it while a guess is open | Chosen, for any size, in place of semaphores recognised by their length |

We had given up on general write protection once, because the kernel can store without a fault. With an exact table the
cases can be listed, and `mm/write_protection.h` does so. Memory without a file is still not protected, since it may be a
coroutine's stack.

Seconds at 60 ms, two runs each on a busy machine:

| | Local disk | Write protection | The faulting thread lets the others go on |
|---|---|---|---|
| javac, 40 classes | 1.15 | 20.2 to 21.7 | 3.4 to 4.2 |
| SQLite, WAL mode, 5,000 inserts (a lease) | 2.1 | 0.55 | |
| Four Python workers, 60 files | 0.07 | 0.66 to 0.72 | |

**What we got wrong.** We expected javac to wait only when its main thread stores to its counters. But its compiler
threads store all the time, and each waited with the process's lock held, so the main thread paid a round trip for every
guess: 230 of them. A thread that faults now waits without the lock for up to a second. With the kernel's lease javac had
taken 1.2 to 1.9 s, so exactness has a price here.
