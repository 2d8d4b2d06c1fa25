# Load, room, locked snapshots and rollback

**The problem.** A trial as the storage team found no way to say who caused the load or held a lock. `cluster status` said that one more might fail beside a disk that took 500 ms to sync, and "Serving" while writes got `ENOSPC`.
Any server's credentials could delete a year's snapshots, and a project could be taken back only by a copy. The options below were weighed on paper.

## Load

Metrics by user would put names on a port that asks for no credentials, and 2,400 series in each figure. So each connection keeps totals, and the command asks twice and subtracts. A closed connection's totals stay for ten minutes, or a farm of short clients would be invisible.

A fixed limit for a sick disk would call every server sick on a busy host, and then no upgrade could go on. So `status` wants 200 ms *and* five times a peer's, and the alert, which has a fixed limit, covers the rest.

## Room

A reservation is in the table of volumes, and not in the volume, since the *other* volumes must obey it and this one may be asleep. It is enforced where the disk's reserve is, once in each tick.

What a snapshot would free could be counted as rows are copied, but clones and equal blocks make that wrong, and a deletion changes its neighbours' figures. Two passes over the inodes are exact, and cost nothing until somebody asks.
Our first test expected a removed file to count for the snapshot before its removal. It did not, and rightly: a snapshot that is taken during a file's grace period holds its blocks too, though it does not show it.

## Locks

A date alone would fall to whoever can set the servers' clocks, so a lock also counts down running time, as `--keep-for` does. A deletion's first step in the volume is to erase its copy of its own name, so that is what its sequencer refuses.
A table that merely moves the volume to a new generation would have had the servers remove the old store. They now set one aside that has a lock and was not handed over.

## What a restore leaves out

A restore brought back neither locked snapshots nor reservations, and said nothing. A backup holds no snapshots, so there is nothing to lock. A reservation could be set again, but the new disks may be smaller,
and the volumes that are restored after it would then get `ENOSPC`. So a backup notes both, and the restore names each one that the volume now lacks.

## Rollback

| Option | Why not |
|---|---|
| Switch the volume to the snapshot's rows, in one entry | Versions would go back, and every cache, lease, guess and stamp rests on their rising. Clients would have to treat it as a volume that has gone back in time, which ends their jobs |
| Have the sequencer copy rows back, in slices | A second implementation of quotas, recalls, the change stream and the index of differences. It would not be atomic either |
| **Ordinary mutations, from the difference of two snapshots** | Chosen. It is not atomic, and a changed file gets a new inode |

A tree of 30,000 small files, of which 23,000 had been changed or removed, was rolled back in 2.2 s on three servers on a busy machine.

Comparing with the live tree would have been simpler. But a write that is saved during the rollback would then be destroyed, and be in no snapshot. So it compares with a snapshot, and guesses that each file which it replaces is still as that shows it.
