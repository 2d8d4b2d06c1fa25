# Looks at local disk, exact and free: backdating

**The problem.** A job's change to the share becomes real a round trip after the call. A look at local disk that follows it
is therefore made too early: `mkdir share/lock; cat /local/counter` reads the counter before the lock is held. The first cure
repeated each such look once the change was confirmed, and held later changes back until then
([one-file-layer](one-file-layer.md)). That cost a round trip for each alternation, so `cp -r` of 50 files took 6.7 s and a
build with tools outside `/usr` three times as long ([price-of-exactness](price-of-exactness.md)). To keep the main job
fast it exempted `/usr`, misses in the `PATH`, open files and more, and each exemption was a wrong answer.

A wrong answer needs a cycle. The job changes the share and then looks; an outsider changes what was looked at, and then
finds the share unchanged. It is enough to rule out either half.

| Option | Outcome |
|---|---|
| Repeat every look behind a barrier | Exact, and a round trip for each step of a build's longest chain: 3.25 s against 0.83. Kept only as the last resort. |
| Repeat the looks just before sending | Not built. It only narrows the window to the link's delay, which on a cut link is unbounded. |
| Two phases: the sequencer holds a passed batch while the job repeats its looks | Not built. Every job pays a second round trip at its end. Readers must wait for the slowest writer's link, so a cut-off client would stall them. And followers and lease holders would have to know of the hold. |
| **Backdating**: a batch passes only if nobody could tell that it did not happen when it was made | Chosen: `server/sequencer/backdating.h`. The sequencer already kept read times, for [times](times.md). |

## When somebody could tell

| Option | Outcome |
|---|---|
| Roll back whoever has looked since | Not built. A colleague's `ls` would restart a part of a build, and roll back bystanders on a cut link. |
| Send the batch again in pieces, with barriers | Our first plan, and unsound. One checkpoint serves a process for a whole batch, so a wrong guess in the second piece would have to undo a change that the first has committed. |
| **Repeat the looks, and send it again with the present date** | Chosen. It costs one round trip, and no rollback unless a look really has changed. |

So looks must be logged, but they are almost never repeated. We first meant each to be a guess of its process, with a
checkpoint. That would have been one or two more forks for each compile. A look can instead be undone through the last
guess in its causal past, which has a checkpoint anyway. The log is a block for each process, filled without a lock.

A colleague who polls without a pause makes every try late. If no look has followed the late steps, as with a `touch done`
at the end, they need no date. Otherwise a process's third late try rolls them back, and for some seconds the job checks its looks
behind barriers. That is the old mechanism, which held effects on local disk need in any case, since nobody knows who has
read there. One check now covers all the looks that a process makes until its next effect.

## Dates

A date must never be later than the truth, and a skew of one link delay cannot be measured. So no clocks are compared. Each
verdict carries the sequencer's steady clock, and the job adds the time since, less a thousandth for drift. That is early by
one link delay, so a read counts against a batch for about a round trip plus the batch's age. A date from before a failover
is refused, which costs each running job one round trip.

## What we had not thought of

- **Guesses need dates too.** `[ -e share/busy ] || cat /local/file` changes nothing. But the marker may come and go
  before the guess is checked, and the file was then read half-written. This was wrong in every earlier version.
- **Read times leave out much that can tell**: a use of a file's mode, a write that reads nothing, a lock that was taken
  or tested, a refused `rmdir`. They have a second table.
- **A read through an open descriptor** usually needs no entry, since the one from `open` is repeated anyway.

## The mirror image

A job raises a flag on local disk and then reads one on the share. The guess is checked half a round trip before the flag is
made, so an outsider who does the reverse in between is missed, and misses. We found this only while proving the first case
right; release 0.1 has it too. Local disk has no sequencer to backdate the effect.

| Option | Outcome |
|---|---|
| A barrier for such guesses, as for changes | Not built. Each turn of `cp share/x /local/cache` would take a round trip. |
| Count on read leases | Not built. Busy folders have none, and the job would have to pin each lease until its effects are made. |
| **The sequencer holds the batch's guesses true for a round trip** | Chosen: `server/sequencer/holds.h`. A writer of those very facts waits up to 0.35 s, and so does the first write after a failover. |

The job reads its clock *after* it has made the effect, so no pause can make it rely on a hold that has ended. If it was too
late, it sends the guesses again by themselves, and rolls back only if one is wrong by then. That needs a checkpoint after the
effect, so each turn costs a fork.

We first asked for little more than one round trip. A cold build under ccache then took over 45 s, against 12 s without these
checks, probably because one recheck delays the batches behind it past their own holds. With four round trips it took 10 s, but 14 s
after an edit against 5 s without (single runs on a very busy machine). That cost remains.

## What remains

The first version left out `/proc` and `/sys`, loads from a shared mapping, a folder's times, and a cycle that needs a third party inside
the job. Each was a wrong answer, and [the notes on bugs](bugs) say how it was closed. [The deviations](../docs/use/differences.md#local-files) list
what is still not ordered.

[docs/dates-and-holds.md](../docs/internals/dates-and-holds.md) lists what the argument needs.

## A convoy of rechecks

Holds first made a cold build with ccache five times slower, with no colleague in sight: 416 of its 527 batches were checked again.
Batches are pipelined, so while the oldest paid a round trip for its recheck, the holds of all those behind it ran out, and the queue never
drained. A recheck now takes the guesses of every batch that has passed. Forty compiles went from 31 s to 14, in one run each on a
busy machine. That is still slower than before there were holds; declaring the cache `--private` avoids them.
