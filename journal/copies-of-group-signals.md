# A checkpoint's copies of the signals to its group

A checkpoint stays in its process's group. That is how a process that has ended on a guess still gets Ctrl-C, and how no signal falls between the old process and the new.
The price is that it has a copy of every signal to the group, and nothing in a signal tells a copy from a new one. Three bugs came of handling those copies.

## Looking at a key's signal

A parked clone tells the supervisor of Ctrl-C and Ctrl-Z, so that open guesses are [cancelled](interrupts.md). It took the signal, read where it came from, and put it back.
Sending a stop signal discards a pending `SIGCONT`, so a clone that was slow between the two calls undid an `fg`. [An earlier fix](bugs/control-z-was-lost-in-a-rollback.md) looked for a `SIGCONT` first, which only narrowed the window.

| Option | Outcome |
|---|---|
| Take it, and send it again only on being resumed | Not built: that is the same race, later |
| Poll a `signalfd`, and count every such signal as a key | Not built: `kill -INT -GROUP` would roll back right guesses |
| Poll a `signalfd`, and have the supervisor read the origin with `PTRACE_PEEKSIGINFO` | Chosen. It does so only if a guess is still open 20 ms later |

The test holds the clone inside `rt_sigqueueinfo` with `strace`, and so needs no luck. A process did the same to its own pending signals at each checkpoint. It now leaves an outsider's stops and `SIGCONT` in the kernel.

## Counting real-time signals

A resumed clone drops one signal for each that the rollback delivers again. That is exact if it has a copy of each. It has none of a signal that was pending when it was forked, or that was for the process alone.
It then drops one that came in the middle of the rollback, which only the clone got.

| Option | Outcome |
|---|---|
| Count the clone's queue and the old process's at one instant, with `ptrace` | Not built. It leaves a window around `setpgid`, and a process that has ended on a guess has no queue to count |
| Stop cloning once a clone has seen a real-time signal, which proves that it was the group's | Not built. The first clone of a burst would still lack the backlog |
| No clone while one is pending | [Tried before](bugs/signals-to-a-group-were-lost-in-rollbacks.md), and too slow |
| No clone ever again, once one has come by `kill` | Chosen. One that comes during the fork expires that clone |

Only `kill` reaches a group, so timers and `sigqueue` are spared. So is a `kill` of one process from inside the job, which the runtime marks. The tests that count signals through many rollbacks now send them with `sigqueue`, or they would have had no rollbacks.

**What is left,** by reading. The checkpoint that is in service when the first such signal comes can still be gone back to. If that first burst mixes signals for the process with signals for its group,
and one of the latter comes during the rollback, two can merge. POSIX does not promise that `kill` queues, but Linux does queue.
