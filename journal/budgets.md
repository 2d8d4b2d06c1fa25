# Nobody stalls the firm: budgets, and content off the sequencer's thread

**The problem.** One thread judges every batch, and one log carries them all. An independent review showed that bytes on
the wire say little about what a batch costs there. A job's 20,000 one-byte writes held up everybody, since each write reads
and hashes a 64 KiB block. A crafted batch of 76 KB did so for 18 s, and renames in a deep tree for longer. The aim was
that a bystander's write takes under 250 ms whatever another user sends, and that no honest program is ever refused.

## Content

All but the last were rejected on paper.

| Option | |
|---|---|
| Commit the rows first, and fill in the content's hash later | The verdict, the change stream and every fetch carry that hash, and a failover in between would need a repair |
| Hash on the connection's thread, before the batch is judged | A pipelined batch builds on its predecessor's result, and an append's offset is known only once it is judged |
| Judge the whole batch on another thread against a snapshot, and then validate what it read | It would cover renames too. But each batch would wait for the store to catch up, and any change to a busy folder would send it round again |
| **Judge it twice, with a job in between** | The first time finds the files and their present contents, and is undone. The second time is an ordinary judgement that takes the job's results |

The price is that such a batch's rows are worked out twice. The files are reserved meanwhile, but only so that a large
write is not overtaken for ever; the results are checked against the contents anyway. We thought of sending a large batch's
blocks to the log bit by bit between the two judgements, to spare bystanders its 32 MiB. That would put bytes on disk whose
guesses may yet fail, so it breaks promise 3.

A batch with under 96 KiB to hash and nothing to read is still finished on the sequencer's thread. Under the firm's
simulated load only the four batches that create the sources went to a job.

Moving the hashing was not enough: 4,000 scattered writes would still have put 256 MiB in the log, ahead of everybody. So the
log now carries [patches](small-writes.md).

## Work

A batch passes whole, so it cannot be interrupted, and it must be bounded instead.

- **Units of work, not time.** A limit in milliseconds would refuse honest batches on a busy machine, and could not be
  tested. A unit is about one look-up of a cached row.
- **The client must stay below it.** A write is not a guess, so a refusal would reach the program. Telling the client to
  split the batch does not work either: there is no checkpoint in the middle of one. But a job may close a batch at any
  step, without waiting. So clients estimate the cost with a rule that errs high, and close at 40% of the limit.
- **Hard links nearly broke this.** An inode's row lists every folder that names it, and each permission check copied that
  list. `cp -al` of thirty snapshots would have been over the budget. The check no longer copies, and clients count links.
- **A row that has to be read from disk counts for little**, unless the client chose a long walk. With a small cache, an
  honest batch's prefetched rows may be gone again before it runs.

## Time

What a message cost is known only afterwards, so the scheduler charges it afterwards. Taking turns by user was not enough
alone: a bystander's write meets the sequencer twice, once to be judged and once to be answered, and then reads. After a
long message its sender therefore rests for as long again, if anybody else is active. We rejected a fixed share of the
thread for each user, since a compute farm under one account may rightly need all of it.

The connections' threads turned out to have the same weakness, which no report had named: a few hundred compressed bytes
hold a list of two million folders to watch, and a thread went through a whole socket's worth before anything else.

## Figures

The slowest of a bystander's writes, each followed by a read, on three servers (`./dev bench attacks`). The machine was
busy, with a load of 25 to 50 on 32 cores.

| Beside | First version, ms | Now, ms |
|---|--:|--:|
| Nothing | 7 | 14 |
| A job's 20,000 scattered one-byte writes | 11 | 25 |
| A job's 9,000 locks | 48 | 48 |
| Half a million writes in each batch | 169 | 125 |
| Four bytes into each of 3,700 blocks, on 1 and 16 connections | 212, 100 | 203, 176 |
| 30 MiB in each batch, on 4 connections | 246 | 190 |
| Half a million renames 4,000 folders deep, on 1 and 16 connections | 60, 166 | 101, 140 |
| As many new files as a batch may hold | 213 | 228 |
| Half a million wrong guesses | **1,035** | 169 |
| 10,000 locks on each file, and the stream ended twice | 66 | 79 |
| Floods of leases, of streams, and of files kept open | 30, 31, 21 | 41, 28, 28 |
| Two million folders to watch; pings on 64 connections | | 34; 187 |
| Guesses 200,000 folders deep; `fsck` of all that | 27; 12 | 153; 51 |

In the first version a step cost 4 units and a missed row nothing, so 400,000 guesses about absent inodes fitted the
budget. A step now costs 16, and a job closes a batch at 40,000 guesses.

The margin is thin for the largest batches that are allowed. 30 MiB take 250 ms on a link of 1 Gbit/s between the servers,
so there the bar needs a faster network or smaller messages.

At saturation, with 600 simulated clients on an otherwise idle machine, three servers confirmed 224,000 to 286,000 operations
a second before these changes and 278,000 to 328,000 after, in three runs each. Other changes came in between.

**Two mistakes.** Rewriting the sequencer's loop dropped the call that raises the cluster's version, which the test of a
rolling upgrade caught. And the new loop warmed the processor's cache only for the first message of each queue. Nothing failed, but a
profile beside the old one showed a sixth of the thread's time waiting for rows.

## What else was unbounded

- Ending a stream rewrote all its files' locks in one entry. When that was too large it failed unnoticed, and ending the
  stream again crashed the server. Locks now go in steps, and a failure to keep changes cannot be ignored.
- Half-received messages counted against nothing. They now count against their user, before they are decompressed. If the
  whole budget is in halves, one connection at a time may finish, or none ever would.
- A lease of numbers has a row, which we meant to erase. We found no safe moment: a laptop may come back after any time, and
  no number may be used twice. A user's leases beyond the first 64 of an epoch share one row among 4,096 instead.
