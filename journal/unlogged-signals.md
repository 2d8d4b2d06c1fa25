# Signals that find the log full

Closes group1. order8 stays open.

## A burst came twice

`test_a_burst_of_the_last_signal_reaches_busy_threads_whole[25]` printed 405 for 400. At a load of 160 it failed 10 runs of 60: nine with 401 to 587 signals, and one hung. It now passes 60 of 60 at that load.

The runtime cannot block signals 63 and 64 in the kernel, so while a handler runs it drains a whole burst into the process's own memory. The log has 64 slots, and the rest have no serial. A rollback treats such a signal by its place:
it keeps one that is in the kernel, in hand or put off, and brings back one that was held at the checkpoint. Each move between those two kinds of place was a bug.

| The move | What it did | Now |
|---|---|---|
| Held, then unblocked | Came twice: 136 for 100 | Waits for the open guesses first |
| Put off in a sleep, then held | Lost: 0 of 3 | The same |
| Taken by `sigtimedwait` | Lost: 2 of 3 | Goes back to the kernel, and is taken after that wait |
| Deferred inside the runtime | Lost for a few instructions (by reading) | Stays in hand until the kernel has it |
| Discarded by a guess that ignores it | Lost (by reading) | Is due at the checkpoint |

A process's own signals 63 and 64 had two more faults: a checkpoint did not save those that were pending, and after a rollback a held one named the old pid and so passed for an outsider's.

`numbered_signals.c` checks each signal of a burst by its number. In 18 variants of it under `--chaos`, the old code failed 10 runs of 54, and the new none of 90.

Only a process with over 64 signals outstanding pays for the waits. A log without a bound would have no such moves, but it would have to grow inside a signal handler that may have interrupted the holder of the job's lock.

## `setpgid` after `execve` (group1)

Whether a process has called `execve` is now part of the program that it runs, which a checkpoint restores. A parent that gets `EACCES` depends on all that its child has done, as one does that looks in `/proc`. It waits for nothing.
A call that would have moved such a child succeeded too, and is refused likewise.

## What an outsider does to the job itself (order8): waiting failed

We built the waits: a call that asks for pending signals or for a limit first waits for the caller's unseen steps, as `getpriority` does. `ninja -j8` on 100 small files, across 60 ms, on a busy machine:

| | Seconds, two runs | Cases of the test that pass |
|---|---|---|
| No wait | 1.1, 1.4 | None |
| `sigpending` waits | 2.2, 2.3 | signal |
| Asking for a limit waits | 6.8, 7.3 | limit |

ninja calls `sigpending` after every poll, and libc asks for the stack's limit as each program starts. **Neither wait makes the case of a handler pass**, since there is no call to wait in: the process looks by going on.
To wait there is to wait at each change and each write of output, which is `ahead run --wait`. So the waits were taken out, and the test has gained the two other cases.

Not built: when a batch is late, roll back each process that an outsider has signalled since its date. That would cover handlers, but not output, local changes or a batch that has no date.

## A second reading

Bursts of 200 under `--chaos 30` came whole through a `signalfd`, `ppoll`, and the `execve` of a single thread. bash, dash and tcsh ran 40 pipelines each with no word about `setpgid`, and Emacs missed no key across rollbacks and Ctrl-Z.

- **tcsh exited at its first prompt,** in 3 runs of 12 before these changes too. It gives the terminal to its pid before it makes that group, and after a rollback that named its relay. A new group now takes the terminal over from it.
- **An `execve` loses what other threads have taken** from the kernel and not yet held (burst1): 120 and 159 came of 200. We froze those threads first and queued their put-off signals again. Signal 64 then passed 12 runs of 12,
  but signal 63 still lost one or two in 2 runs of 6, probably those that a thread has in hand as it waits for the program's lock. That was taken out.
