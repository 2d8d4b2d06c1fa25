# What a rollback's new process cannot be given

Closes signals7, chan6, chan2 (its refusals are asserted), chan5 (fixed, with a remainder that is I), the priorities of chan4, and `SIGSEGV` of chan3's core files.

The plan was to refuse priority-inheriting futexes and signal 64. Programs that use them work today, so each case waits instead, or is mended.

## Ignored signals (signals7)

The kernel drops an ignored signal, so one that a wrong guess ignored was lost.

| Option | Outcome |
|---|---|
| Wait at `sigaction` | [Tried before](bugs/signal-lost-while-a-wrong-guess-ignored-it.md): an alarm rang during the wait, and gcc and Python ignore `SIGPIPE` as they start |
| Catch and drop them all | Tried before: a timer restarted a `recv` with a timeout for ever, and real-time queues came out wrong |
| Block them until the verdict | Not built. The mask would have to be hidden from every thread, and a handler's return restores it unseen |
| Catch and drop the ordinary ones; wait for the rest, with the signal blocked | Chosen |

The earlier failures had two causes. The catcher stayed after the guess was confirmed, until the next call began, and a call that the world can see has just waited for that confirmation.
So `call_outside` now hands the signals back to the kernel first. And a real-time signal has a count, so dropping cannot stand for ignoring. Those wait, which hardly any program asks for. At first the faults did too, but Perl ignores `SIGFPE` as it starts, and a plain `make` of one C file ignores `SIGSEGV` and `SIGBUS`.
The set now lasts through `execve`, which removes the wait there: `nohup` no longer costs a round trip.

libc's own signals 32 and 33 are left out in the child of a `posix_spawn`, which ignores both and is never born if a guess is wrong. Anywhere else they wait like other real-time ones.

## A full log of signals (chan6)

A thread that found no slot kept its signal in hand, unlogged, while it waited for the program's lock. A slot for each thread would cost every process memory and every `execve` a copy.
Now it gives the signal back to the kernel, where a rollback finds it, waits until nothing can be undone, and takes it again. The same lets 4,096 of signals 63 and 64 be held, rather than 32.

## Signals 63 and 64 (chan2)

Their handlers return through a stub that restores the runtime's note of the mask, so they no longer nest. Other handlers keep libc's restorer, by which unwinders know a signal frame, and so their masks do not block these two.
`tgkill` between the job's processes goes as a queued signal, as it did within one process. `EBADF` for descriptors 1013 to 1023 and `EINVAL` for `SIGSYS` lose nothing, and are asserted.

## Priorities (chan4, chan5)

Revived threads start with the priority of the one that was cloned, and an ordinary user cannot raise it. So a thread takes no clone while another has a higher one, and waits at the end of its call instead.

When a thread first has to wait for another's priority-inheriting mutex, the process gives up checkpoints and the kernel keeps its mutexes. libc's probe at `pthread_mutex_init` does not count.

**I: after a rollback, or when the holder is another process, such a mutex inherits no priority.** The kernel boosts the task whose id is in the mutex. libc writes its cached id there with no system call, and `pthread_mutex_unlock`
gives `EPERM` if it finds another, so the runtime cannot put in the real one. Only root can give a new thread its old id. Nothing tells before a rollback that a program will use such a mutex later. So only a job that never rolls back is exact.

## Core files (chan3)

If core files are allowed, `sigprocmask` only notes that a fault's signal is blocked, as it did with `SIGSEGV` for shared memory, so the fault is caught and confirmed first.

## A second reading

It checked the proof for priority-inheriting mutexes, which holds for a process that has been rolled back. For a holder in another process it holds because the two cannot know each other's future rollbacks.
bash with job control, Python's `multiprocessing` and `asyncio`, Perl, Java, Node, make's job server and sockets that are passed on gave what local disk gives, also under `--chaos 25`. It found these:

| Find | Cause | Outcome |
|---|---|---|
| With core files allowed, a handler that ran in `sigsuspend` had `SIGSEGV` blocked, and a blocked `SIGSEGV` from `kill` cut a sleep short and was kept for one thread | Noting the mask had been written for shared memory, and now reached every such program | Fixed, and widened to `SIGBUS`, `SIGFPE`, `SIGILL` and `SIGTRAP`, which now leave core files too |
| `nohup` seemed not to ignore `SIGHUP`, in `ps` and `/proc` | The kernel catches what a guess ignores, now also after `execve` | Fixed: `Process` has the program's own sets of ignored and caught signals |
| Signals 32 and 33 were lost | Every process was exempt, and not only a spawned child | Fixed |
| An outsider's `SIGCHLD` was lost | It was never logged, and the relay dropped it | Fixed: it is counted, and a rollback to before one sends one, since they merge anyway |
| Of 200 signals 64 to a program with busy threads, 38 were handled; 104 in 0.2.0 | A thread that waits for the program's lock must take that signal, and had room for 32 | Fixed: it has room for 4,096. That alone gave 203 under `--chaos`, since a checkpoint kept those that the log had no room for. Now a rollback reads them from the threads, and the checkpoint forgets them |
| A backtrace ends at a handler of 63 or 64 (signals8), which is new | libgcc knows a signal frame only by the bytes of libc's restorer | [Fixed since](handlers-return-through-the-runtime.md). We thought then: trapping such a restorer would put every `rt_sigreturn` through the filter, and nested handlers were worse |
| A raw `FUTEX_WAIT` returns 0 early when a signal comes that a guess ignores | The call is not trapped | No bug: futex(2) allows that, and libc's waits look again |

## Still open

| Id | What | Why |
|---|---|---|
| chan4 | A later pid ends at the next rollback | Tried: every replaced process stayed as a relay, and the test passed. Reading `/proc` leaves no trace, so none can go before the process ends. One shell under `--chaos 25` had 133 relays after 133 rollbacks in 5 s. They count against the user's limit on processes, so a long-lived shell would in the end cause `EAGAIN`. Keeping only the last few would pass the test and leave the bug |
| chan4 | A process that is stuck on a mount loses its first pid | Waiting for it holds the job's lock, perhaps for good. Making it a relay later would keep its descriptors open past their closing. Not tried |
| chan4 | Without `ptrace`, pending signals lose their count | Tried: with no checkpoints the test passed, and 20 compiles over 60 ms took 6.8 s where they take 1.0. The process could hand its signals over itself, but not while it is stopped or between the kernel and its handler, so that was not built |
| k17 | An outsider waits for a later thread's mutex | Every relay would have to keep its threads. Not tried |

No cost was timed. Tests: the former expected failures, and two new ones in `tests/system/processes/test_outsiders_signals.py`.
