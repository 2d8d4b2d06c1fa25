# The order between volumes

**The problem.** A job reads tools in one volume and writes a workspace in another. A wrong guess in the first must keep its
writes off the second's disks, two clients that each write one and read the other must never both miss, and the order must
be kept among the servers, never by a trip to the client. [docs/ordering.md](../docs/internals/ordering.md) says how that is done.

## Does a batch have to commit in two logs?

Checkpoints rely on a batch passing whole or not at all, so we began by assuming that one batch must commit atomically in
several volumes.

| Option | Outcome |
|---|---|
| Two-phase commit | Not built. A participant that has prepared must keep those rows from everybody until it hears the decision. If the coordinator's group is down, that stops work which never touched that group. Fetches from followers, and read leases, would have to wait for prepared rows too |
| The whole batch goes to one sequencer, which forwards the others' mutations | Not built. It has the same window between two commits. Locks, handles, deduplication and the change stream would all need a second, forwarded form |
| The runtime closes the batch when its changes turn to another volume | Chosen. Every batch then commits in one log, and a failure leaves a prefix, as it always did |

The price is that a change of volume costs a whole commit, where two-phase commit would cost two for each batch however often it
changed. It is the largest weakness of this design:

| Appends that alternate, over 60 ms | One volume | Two groups |
|---|---|---|
| 40, on one busy machine | 0.09 s | 0.31 to 0.35 s: five or six round trips |
| 1,000, there | 0.13 s | 6.9 to 7.4 s |
| 40, on separate machines 2.5 ms apart | 0.09 to 0.11 s | 0.70 to 0.88 s: twelve to fifteen. The first run, which connects, took 1.4 s |
| 400, there | 0.09 s | 5.2 to 5.8 s |

`tee one/big >two/big` does just that with 8 KiB at a time, so it writes about 1 MB a second. We saw no safe way round: even
two plain writes cannot be saved out of order, since the first may be refused after the second has committed.

At first a change took 17 to 22 ms on separate machines. The job's look-up of the next file is in the batch before the
boundary, so every batch had both a predecessor and a guess in the other volume: two exchanges, and a confirmation of the
epoch after each. Putting both questions in one, and letting the commit serve as the confirmation, made that 13 to 15 ms.
On one machine it gained next to nothing.

## Who keeps the order?

Both were built, and passed the simulator. The second is in "volumes: order batches through a position service, for
comparison", and went in "volumes: remove the position service".

| | Sequencers ask each other | One service hands out positions, and relays verdicts |
|---|---|---|
| 40 alternating appends, one busy machine, three runs | 0.34 to 0.39 s | 0.37 to 0.39 s |
| 1,000 | 6.4 to 7.5 s | 6.8 to 7.6 s |
| 60,000 operations a second from 800 clients that all span volumes, on separate machines, 12 s once each: median | 80 to 82 ms | 87 ms |
| The same, 99% of those not behind a wrong guess | 127 to 145 ms | 106 ms |
| While the first group is down | Other volumes work together | No batch spans volumes |

The service's extra exchange shows in the median. Its better tail we cannot explain, and one short run on machines this noisy does
not establish it. The last row decided. The service buys one thing, an order among competing batches that needs no clock. But clocks decide only who goes first, and
never an answer. It does not make read locks unnecessary, since most writers do not span volumes and never ask it.

## Why read locks

We first meant only to check foreign guesses, as an optimistic database does, with no lock. That is serializable among
batches. But Bob can write the fact that Ann's batch has just had checked, and then *fetch* her file before her commit: no
sequencer hears of a fetch, or of a read under a lease. So the fact has to stay true until her batch is saved.

Locks that die with a sequencer were the next problem. We first planned for a new sequencer to wait them out, which would have
added half a second to every failover and still have trusted the other volume's log not to stall. Asking that volume instead takes
milliseconds, and trusts time only if it does not answer at all.

## What the simulator found

It passed its first 600 seeds, and two of the next 8,000 failed. In one, a batch without mutations passed, its successor was
saved in another volume, and the client then gave up on that volume. The first batch, sent again, failed, and the job would
have rolled back what was saved. It now gets the successor's error. The other failed the same check and did not replay, because waiters were kept in
a table keyed by addresses, which is now ordered. After both changes 20,000 seeds passed, and 2,000 after the later change to the protocol.

A last run of 10,000 seeds then failed six. Meanwhile a new sequencer had begun to hold its first entries back in memory. One that
was paused just then appended them after its read locks had lapsed. A batch with read locks is no longer judged while entries are held.

## Under load

See [docs/scale.md](../docs/scale.md) for the figures.

- **2,400 clients cannot offer 2,000,000 a second.** One batch in seven fails and costs a round trip, and a busy sequencer
  limits such a stream to three batches. We took the 1.2 million of that run for the servers' limit, and needed 9,600 clients to find out that it was near it anyway.
- **In an overload, clients that spanned volumes starved.** Their batches queued three times. Checks, and batches that have
  their answers, now go ahead of the line. We did not measure that change by itself.
- **Ten thousand clients that start in one second never connect.** Each link begins at the first group, whose one thread for
  strays was full, and clients dial again after 3 s. The load generator now starts 64 at a time on each machine. The system itself has not
  been mended for that.
- **Two servers of the first group ran out of descriptors and stopped**, at a limit of 20,000, while that crowd dialled. We could
  not make it happen again. Sockets that linger after a refusal were uncounted and are now bounded, but we do not know that they were the cause.
