# The difference of two snapshots

An incremental backup fetched only new blocks, but listed and stored every name and inode. A standby site that is fed every minute could not afford that either.

## Options

| Option | Why not, or why |
|---|---|
| Scan the history tables, and the live rows' `since` | It needs no new row, but reads every live one. `since` also falls when the newest snapshot is deleted |
| Mark each folder above a change, and prune the walk | Every first change after a snapshot rewrites a path, and a file with hard links has many |
| A journal of changed keys, removals included | It grows with every temporary file, so it needs a horizon, or else the earlier snapshot. A backup deletes its own, and a backup's credentials cannot keep one |
| **An index of inodes by the snapshot after which they last changed** | It has one key for each row that is kept anyway, so it needs neither. Removals show in their folder's listing |

Only the last was built. Its price is that a changed folder is listed whole, by name, and one or two short keys in the log for an inode's first change after each snapshot. A volume that has never had a snapshot pays nothing.

The question is a field of `FetchBackup`, and not a message of its own. A server that cannot answer it, being older or not knowing the mark, sends everything, so there is no second path for falling back. A standby would ask
the same: first with no mark, then with that of the last snapshot that it has applied, and with content.

An id does not identify a snapshot. A server that returns with an old disk gives the same id to another, and a difference from that would keep the lost time's files in every later backup. So a mark has the sequencer's
random term and the time too, and the volume keeps each mark for good. A snapshot of an earlier format has none, which is also how the servers know that their index does not reach back to it.

## Measured

202,000 entries, one server, on a busy machine. Before is the earlier `ahead backup` against the same server. With no change there were three runs of each.

| Incremental backup | File, before | After | Server's processor, before | After |
|---|---|---|---|---|
| No change | 19.8 MB | 285 bytes | 0.78 to 0.81 s | 0.04 to 0.05 s |
| 100 files appended to | 19.8 MB | 14 KB | 1.2 s | 0.05 s |
| 100 new files, in as many folders of 100 | 19.9 MB | 161 KB | 1.6 s | 0.06 s |

The command itself still reads the chain's lists from its own disk, and checks the whole merged tree before it replaces anything: 0.4 s of processor and 105 MB here, where it took 0.5 to 0.9 s, and 76 MB
plus 39 for each earlier incremental backup. That check is what would notice a name that a difference had missed, so it stays.

The index would have raised the store's estimate of its files, which goes by all rows, by half. `df -i` and `volume list` now take the quotas' count.

## Checked

`difference_test.cc` compares a copy that is brought forward by differences with a full walk, on random histories that begin at version 9. `simulate-snapshots` checked 6,379 differences in 100 seeds, under crashes and elections.
The recorder's trial `archive` held for 90 s under 67 faults, and caught the planted `difference-begins-a-snapshot-late` in each of 3 trials. Three servers of each of the last two releases were upgraded in turn between
incremental backups, on a full one and a snapshot of that release: those up to the first at version 10 listed everything, the next was a difference, and the last restored right.

A second reading found nothing. It made 85 backups in three chains on two groups of three servers, among random renames, links, lists, clones, deleted snapshots, failovers, and volumes that were moved, renamed, deleted and restored.
Every third was restored, and equalled the share.
