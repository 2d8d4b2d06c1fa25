# Fewer round trips on the plain mount

Seconds at 60 ms with leases, on a busy machine. The issue's figures for the old release were five round trips a file, and 85 s.

| | Now |
|---|---|
| `tar xf` of 50 files, as root | 7.0, which is 2.3 round trips a file with the folders |
| `svn status` of 100 folders | 3.6 |

## A new file

`tar` makes a file, writes it, sets its times, owner and mode, and closes it. The plan was to put all of that off until the `close`. But a colleague who opens the file after `fchmod` has returned must meet the new mode.
So only times are put off, with a `fchown` that changes nothing else, and only while the file has unsaved writes, which leave its times open anyway. `fchmod` waits, but goes out behind the writes without waiting for
their verdict, and the `close` then has nothing left. That is two round trips for root and for others.

The spool keeps no times. So they have a batch of their own, and a later write waits for it.

## Kept locks

A mount that sees a file locked again within a second of its last release takes one lock on the whole file, and grants ranges itself, by the servers' own rules (`wire/protocol/locks.h`).

| Choice | Why |
|---|---|
| A term of 0.4 s, and no message for a recall | The keeper must renew anyway, to know that it has not been fenced. A refused renewal is the recall, a failover has nothing to rebuild, and an idle or suspended machine keeps nothing. It costs a round trip each term, and a colleague up to a term, once in 10 s |
| Only under a read lease | A lock must show the write of a colleague who took none, and must be refused to a user who has been shut out. The lease proves both, and is off where the clock cannot be trusted |
| A colleague's batch is deferred, as for a `flock` that is closing | Clients of every release already send such a batch again. `F_GETLK` is no batch, so the sequencer answers it from an alarm |
| The kept lock is given back in a batch of its own | Two readers who both want to write would otherwise each wait for the other's |
| A write under no lock gives it back first | The two share a stream, and a long outage would fence that |

A keeper that is cut off may have granted any range. At first colleagues were refused the whole file after 3 s. But a keeper that can be reached takes longer too:
behind a write of 4 MB at 4 Mbit/s, a colleague got `EAGAIN` for a free byte and `ENOLCK` from `F_GETLK`. So did one after the keeper's daemon was killed. They now wait, for up to two minutes.
That wait cannot be withdrawn, so it outlasts Ctrl-C and holds up the file on the waiter's mount (kept1). We preferred that to a wrong answer. It has [since been cured](silent-keepers.md).

An unlock waits for the batches of jobs that run under the lock. If such a job asked for another range, its batch waited for the kept lock, which that unlock kept from being given back. The unlock now gives it back first.

The first version waited for two releases, and forgot them after a pause of 0.4 s. It took 4.05 s.
SQLite's first lock is known by its byte, so that is now kept at once. `svn status` paid five round trips before its lock was kept, and pays one.

One later run took 17 s, so we looked for a regression and found none. Side by side on a busy machine, in one run each, the last release took 3.2 s and the next 2.7. The slow run is unexplained.

## The cost of a call

On a busy machine, with no delay, three runs of each.

- **`ls -l` without leases** asked each file for its SELinux label. It stops at the first `EOPNOTSUPP`, which leaves two round trips a file for three.
- **A lock** told the kernel the file's size each time, which takes a thread and a request. It now does so only after a change. That was not timed by itself.
- **`find`** makes two requests a file, and the daemon five system calls for each. Over a third of its samples are in switching tasks. A worker that spins for 100 µs before it sleeps took a warm `find` of 10,000 files
  from 1.54 to 1.75 s down to 1.11 to 1.19 s, but the daemon's processor time from 0.68 to 0.79 s up to 1.21 to 1.27 s. It was taken out, for want of a comparison on a quiet machine.
  Tried again at a load of 175, `svn status` under `strace` took 4.5 s with it and 3.0 without, in one run of each. Its `sched_yield` may give whole time slices away. It stays out.
  The second request could go only if the kernel kept attributes for a tick. But it ignores a look-up's answer when another has just come, and would then show the older. [That was solved later](kept-attributes.md).
- **A create** beside the servers is two commits, and they used 10 ms of the servers' processors for each file, where the daemon used 2.6.

## The recorder's trial

The first form of `kept` held for a minute with 32 faults. But it also held with each of two planted bugs: a giving back that drops the programs' locks, and a kept lock that the servers never record.
A count in the daemon showed that no lock was ever kept. Two programs on the mount took turns, so one was always waiting, and the servers let nobody keep a lock that has a waiter.

With one program, half of the calls came under a kept lock. The first bug was still missed, since a lock was seldom held at the end of a term. The program now holds every other lock for a second.
That bug then shows in 5 trials of 5. The second was not planted again.
A second reader planted the first anew, and got 11 findings in 12 trials.
