# Snapshots and clones

**Problem.** A firm takes a snapshot every hour and keeps dozens, of volumes with millions of files. Content was already a
hash tree that any number of files can share. But rows are changed in place, are keyed by inode, and point back at their
folders.

## Copy the rows, or copy on write

Measured by `bench/snapshots.py` at 3f87580: an idle machine of 32 cores, three servers, six runs, 1,000,000 files. A clone
of the whole volume stands for copying the rows in slices.

| | Copy every row | Copy on write (chosen) |
|---|---|---|
| The command | 15.3-16.9 s | 45-54 ms |
| Logged | 155 MB for each snapshot | a few rows |
| Longest write meanwhile (10.5-16.7 ms with neither) | 46-59 ms | 11.7-12.4 ms |
| Logged by a file's first change afterwards | 120-124 B | 220-228 B |
| 100,000 such changes | 0.95-0.98 s | 0.95-1.04 s |
| Cold `find` of 100,000 files | 2.06-2.37 s (as live) | 2.34-2.60 s |

Both meet the limit on stalls. Copying loses on everything else: hourly, it would log 3.7 GB a day for a volume that nobody
touches, and a failover would lose its pinned view.

## Decisions

- **A snapshot's slot is in bits 47 to 53 of the inode number.** So caches, guesses and the mount treat its files as any
  others, which never change. The price is 120 snapshots and 2^47 inode numbers a volume.
- **A snapshot is taken in one log entry and named in a later one**, so that nobody reads it before it has been applied.
- **Each server sweeps its own history**, as it does its chunks. Deleting a snapshot held no write for more than 23 ms.
- **Shared content is never freed at once.** A row says that the volume shares content, which defeats `Store::unshared_`.
- **Today's walls apply too.** A removed folder leaves a row with its last permissions, or removing would reopen it.
- **The client drives a clone**, with mutations that name a source and carry no content. Permissions, quotas, budgets and
  replay after a failover then need no second implementation. It costs 8.3 MB on the link for 66,003 entries, and a clone of a
  live tree is consistent only file by file. Over 60 ms with an empty cache it took 1.37-1.53 s (medians), and 1.75-1.82 s from
  a snapshot, where the slowest was 1.99 s. On a busy machine an earlier build took 2.45 s from a snapshot.
- **The client drives a backup too.** That workspace took 146-151 MB whole, and 7 MB when nothing had changed.

## Do the tests notice?

Eight bugs were planted, and each was caught. Publishing a snapshot before it was applied was caught only by
`simulate-snapshots`, in 27 seeds of 200.

## Wrong guesses

- A hidden `.snapshot` still showed in the root's link count.
- Reading a snapshot row by row seemed cheap enough. `find` took 7.2 s against 1.8 s, until the reads were batched.

## Open

- The cost to the sequencer of keeping usage rows has not been measured.
- docs/quotas.md lists two known faults. Moving a tree into a volume that is over its quota took 22 s on the mount at 20 ms,
  and the same in a job has not been seen to finish: the trial ran out of time.
