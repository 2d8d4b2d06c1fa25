# What undoing needs

These choices come from the design, and were made before any code. Only the chosen side of each was built, so the
numbers are the spike's. It ran a build of 6,911 processes with checkpoints but no file system, at 1.11 times its native
time, and gave the same result through 62,871 forced rollbacks.

## Who depends on a guess

| Option | For | Against |
|---|---|---|
| Keep each process's and each object's set of guesses, as Speculator does | A rollback knows its victims at once | Every fork, wait and pipe read joins two sets, and a build has hundreds of thousands of guesses |
| Keep one position for each process, and write causes into the journal | A right guess costs one record | A wrong one has to read all that is unconfirmed |

Wrong guesses are rare, so we took the second. The position is enough to hold output, and `speculation/dependents.h`
works out the exact set when a batch fails.

## The process tree

A rollback may bring back a process that has ended and been waited for. The kernel cannot do that: `clone3` can choose a
pid, but not the parent. So every real process is the supervisor's child, and pids, parents and `wait` are tables in the
job's memory. The price is that `/proc` tells another story than the calls do, and that a process has a new pid for
outsiders after a rollback.

## Local disk

No server vouches for `/tmp`. A held call has already told its program that it succeeded, so only what is all but sure
to succeed is held.

- An exclusive create could lose to an outsider, so it waits. Compilers make their temporary files that way, which would
  cost a round trip for each. Hence the job's own `$TMPDIR`, in which nobody else makes names.
- `mv share/a /tmp/a` would lose both copies if the removal committed and the client died before the copy was written.
  So a removal on the share is not sent before the output that its process knows of: see [copies](copies.md).

## What a program has seen stays true

If the server chose inode numbers and times, a `stat` after a create would be a guess that is always wrong. So a client
leases 2^24 numbers at a time, and chooses the times itself, corrected for its clock's error
([client-link](client-link.md)). No number is used twice, so a stale one can only fail.

## Caps

Every kind of unconfirmed state counts against one cap, and at the cap new work blocks. Undoing only edits tables and
kills processes, so it never waits for room. A checkpoint is charged for the pages that it could come to hold, and a
process of over half the cap is not cloned: the spike's forks took 0.08, 0.9 and 7.7 ms at 2, 50 and 500 MB, and
dirtying every page afterwards 1.3, 38 and 356 ms.

## Not built

The design spreads *volumes* over several sequencers. An inode number's top byte is kept for that, and there is one
volume: [server-scale](server-scale.md) tells how far one sequencer goes.
