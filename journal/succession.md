# A job that outlasts its daemon is no colleague of its own

Bug: rejoin1, final1, down5

**The problem.** Promise 4 says that a wrong guess undoes nothing else. But Python calls `fstat` on each file that it opens, so nearly any process has seen the time of its own unsaved edit, and a restart of the daemon
often had that edit restamped. The audit excused every bystander whose daemon had been killed. In 150 s with 33 kills it excused four, each because its own file "was changed" by its own user.

The new daemon has a new session and gives the job a new stream. So the sequencer took three things for a colleague's: the former stream's reads, its private marks, and the dead session's read leases, as one read that lasted to the end of their term.

## The job's own reads

| Option | Outcome |
|---|---|
| Keep the stream | Not built. Fencing it is how the job learns what was saved |
| `FenceStream` names the successor | Not built. It goes only to volumes with batches in doubt, and the sequencer would have to remember it |
| Leave both streams out when asking who has read | Not built. The table keeps one reader for each fact, so a read by the new stream turns the old one's into a stranger's |
| Each batch names the job's first stream, and reads are noted under that | Chosen. The sequencer keeps nothing, and a release that ignores the field behaves as before |

It is exact because a rollback within one stream already leaves the job's earlier reads out. `ReportReads` carries the same number. The floor passes from the former stream, in the volume that has it.

## The dead daemon's leases

A living daemon's leases do not count against its own batches, since it adds to each what its other programs have read (`Batch::leased_reads`). The tables for that are in shared memory, and the job still has them when the daemon has died.

| Option | Outcome |
|---|---|
| The next daemon gives the dead one's leases back, with their last uses | Not built. The sequencer ends them by itself within 5 s, and a last use does not say whose it was |
| A client keeps one identity for leases across restarts | Not built. A cloned machine would have it too, and each would hide the other's reads |
| The job reports all recent reads once, as it rejoins | Not built. It would wait for a volume that is down, and a path through a folder would count as a listing |
| The job adds the reads to each batch, with the daemon's own code, and names the dead session | Chosen: `run/supervisor/former_daemon.h` |

Why it is exact:

- A daemon withdraws a lease before it looks at its stamps. A dead one cannot, so the job sets `LeaseUses::is_closed`, which a reader tests after it has left its stamp. One of the two sees the other.
  Jobs of release 0.3 do not test it, so the job also waits for the end of the term, which its edit would have had to wait for anyway.
- When the table was last emptied is now in shared memory too, and is set to the end of any possible term while the emptying lasts.
- Only a batch that brings those reads may count on the former stream's private marks, since the dead session could lease such files.
- Whenever the job cannot tell, it claims nothing, and is treated as before: in another time namespace, with over 1,000 reads for one batch, for any daemon but the last, and 30 s after the restart once all earlier work is saved.

**What it costs.** A leased read has one more load, from a cache line that it has just read. A supervisor has one more descriptor. A rejoin waits for up to 0.54 s more after a kill.

## Older names

A killed daemon's successor starts from an older copy of the cache. A rejoining job had it drop the inodes that were older than the job had seen, but a listing outlasts its inode. So the job guessed that its own folder did not exist.
That guess was truly wrong, but the job knew better, and it was the commonest cause of all. Now the job also names each folder whose listing is older, and the daemon forgets what it has not heard of since that version.
A name that the cache lacks is fetched, so no answer changes. Our first tests of this mostly passed without the fix, until they waited for the folder's new inode before they looked.

## Results

One run each, on a busy machine, with only daemons and their caches harmed.

| Recorder | Code | Faults | Bystanders rolled back, and why |
|---|---|---|---|
| Audit, seed 6501, 150 s | Before | 33 | 4, each for its own file |
| The same | With succession | 32 | None. Nor in 200 s of seed 6503, with two groups and 187 faults of all kinds |
| History, only bystander trials, seed 1502, 150 s | With succession | 103 | 12 in 181 trials. By their messages, 11 fit older names and one [an exit hold](bugs/a-restart-rolled-back-a-background-process.md) |
| The same | And without older names | 105 | 5 in 221: three for exit holds, and two for their own file with extended attributes, which we did not trace |
| The same | And with fewer holders going back | 105 | 2 in 236, both for their own files, after two restarts in a row |

So of the two bystanders in an earlier harsh run of seed 1502, the one with the old cache fits older names. The other fits rejoin1 or final1. That run's timing cannot be repeated, so neither is proved.

## What is left

After two restarts under one unsaved edit, the first daemon's leases still count as a read. The sequencer keeps only the latest use and the latest by anybody else, so it can leave out one session and no more.

A new sequencer still takes everything that is not private to have been read (known22). No existing mechanism fits, since the change that would make a folder private is the very one that is on its way.

| Cure | Its price |
|---|---|
| A row that says that only one job has read the volume lately | A stored format. Every way to read must clear it and wait for the log: guesses, stamps, reported reads, other volumes' checks and each renewal of a lease. One that is missed makes `make` skip an edit. It would not help the root volume, which everybody passes through |
| A move or an orderly stop hands over the tables of reads | Three tables of fixed size, whose hashes are seeded anew in each process, and the leases' uses, all by another machine's clock. It does nothing for a failover |

If the former stream's late edit was in another volume, its floor is lost with the daemon, as it was before. What follows can then be older than that edit, and is built once more.
