# Every pid that a process has had stays its relay

[The first pid](process-identity.md) survived a rollback, and carried only signals. That left a family of wrong answers, each with a test or a reading behind it:
a pid from `ps` ended at the next rollback, a process that was stuck on a mount lost even its first, `renice`, `taskset` and `prlimit` reached the relay and did nothing,
and a group lost its number with its leader. Now the relays are records in the job's memory (`state/relay.h`), and a process keeps one for each real process that it has had.

## How many

Reading `/proc` leaves no trace, so no relay can go before its process does. That is why [the first try](what-a-new-process-lacks.md) was dropped: one shell under `--chaos 25` had 133 after 5 s.

| Option | Outcome |
|---|---|
| Keep the last few | Passes the test and leaves the bug |
| Count them against the cap on checkpoints, and wait for room | Not built: relays do not go when a batch is confirmed, so the wait would never end |
| Let them have half of that cap, and one process 1,024. A process that would add one more is not cloned, and waits at each guess | Chosen |

A signal must act before input that was sent after it, so after each input a marker goes through every relay. We found no way to ask about many at once: a `signalfd` in a shared epoll set is polled
for whoever asks, and not for its owner. That cost is why one process may have no more than 1,024.

## Limits, priority and processors

Nothing tells a process that these have changed. So the supervisor compares each relay's with what it last saw: twice a second, at the marker after input, and at a rollback.
It also gives the relays the process's own, or `prlimit --nofile=500:` would read a stale hard limit, and setting a relay's present value would go unnoticed. It does so only while the process has no open guess,
since nobody could raise a priority that a wrong guess had lowered. It never gives them a limit on processor time, which the kernel would hold against the wrong guess's seconds.

Priority and processors belong to threads. A rollback used to give the first thread's to the clone, and so to whichever thread had taken the checkpoint, while the others got their old ones back.
Now it reads each stopped thread's, and each new thread takes its own. The relay of a plain program is one of these records too, so `renice` reaches that program.

The limits on files and cores had been left out, since the runtime sets both. The runtime now says when it has raised the first for a moment. For the second, any soft limit other than its own one byte is an outsider's.

## A process that is stuck in a call

Only `SIGKILL` ends a wait for a mount that does not answer.

| Option | Outcome |
|---|---|
| Hold the rollback up | Not built. A wrong guess would hang the whole job, with its lock |
| Have another thread call `execve`, which kills the stuck one and keeps the pid | Not built. Every process would need a spare thread |
| Leave `PTRACE_INTERRUPT` pending, and make the relay when the call returns | Chosen |

It then runs no more of the wrong guess, but its call still completes. So the rollback waits for one that is forking, since the kernel will write a pid into the job's memory.
If outsiders can tell when its descriptors close, later output waits until it has closed them. Until it is a relay, its pending signals are read from `/proc` twice a second and passed on.

**What is left.** Such a signal loses its sender, a second of the same number merges with it, and a real-time one comes only when the mount answers. A stuck process that may be storing to memory which it shares
within the job is still killed, since a late `read` could land there.

## Without `ptrace`

A job now tries it on a child as it starts, and waits, saying why, if it is refused. An undumpable process is not cloned. The code that kills an untraced process stays: a debugger may have it, and the simulator has no `ptrace`.

## A stopped process

The clone used to be stopped at the end of the rollback, so a `SIGCONT` in the middle reached a clone that was still running, and was lost. Stopping it before the harvest would need a `SIGCONT` if the process turned out to run,
and that would discard a Ctrl-Z. So it is stopped once the old process has been found stopped, while that is still in the group and keeps any `SIGCONT`.
The supervisor continues a relay with `tgkill`, since a `kill` could merge with an outsider's.

## Usage in `/proc`

Inside the job, times, faults and peak memory add what `getrusage` adds, so the two agree and the wrong guess does not count. `io` and `VmPeak` are read from the old process at the rollback, and do count it.
What outsiders read [cannot be fixed](cannot-fix/novice1.md).

## A group's number

When the relay ends, [the witness](bugs/signals-missed-a-group-that-had-another-number.md) goes on alone until the real group is empty. It looks ten times a second, so the number outlives the group by up to 0.1 s.
From Linux 6.9 on it signals through a pidfd, which a later group with the same number cannot take over.

## The storm

On three cores of a machine at a load of 150 to 600, the storm of 5,300 processes missed its time limits before this change and after. With 45 s to start and a round trip of 24 s, in place of 12 and 8,
every line was right, 301 processes were rolled back, and 1.75 GB was unconfirmed at the peak. 927 bystanders were still later than 3.5 s, so its timing has not been checked.
