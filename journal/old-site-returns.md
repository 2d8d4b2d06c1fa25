# The old site's return, drills and scratch volumes

**The problem.** After a promotion the old site had to start on empty disks. For 100 TB over 1 Gbit/s that is ten days without a standby, and twice that to be back where one began.
Its stores also had the only copy of the last writes, and no command read them. [The guide](../docs/operate/standby.md#the-way-back) and [the internals](../docs/internals/standby.md#the-old-sites-return) say what was built.
The options that lost were weighed on paper.

## Taking a store back

| Option | Against |
|---|---|
| Use a store only if it ends at or before the cut | A clean stop flushes all. Even after a change of sites that loses nothing, a closed sequencer goes on logging, as when a lock runs out. The busy volumes would be the ones to be copied |
| Make closing an entry that nothing may follow | It helps only the planned change |
| Compare ranges of rows by their hashes, as rsync does | It needs no log, but both sites read all their rows, and all new content comes chunk by chunk |
| Fetch the touched rows from the live new site, and play its log over them, as `pg_rewind` does | The rows come out right. But an entry's patch needs the chunk that it replaces, and a store deletes merged patches at once. Both sites would have deleted the base of a log that is appended to |
| **Fetch the touched rows from a checkpoint of the cut** | The new site keeps hard links for up to 30 days, and makes them during the promotion: one for each file of each store |

With the checkpoint the result is just the state at the cut, so everything after that is the code that checks and follows any copy. Verifying it is what fetches the chunks that the old site has dropped.

The old server's log says which rows were touched. It reaches back far enough without any new rule, since it was kept for the standby. The new site had to learn to keep its own while it has no standby.

What a store does by itself, with no entry, cannot be taken back this way. Chunks are mended. But a sweep also erases the history of a deleted snapshot, so a store that has lost such a deletion is copied again.

Two things were found by tests. A single server's log drops, as it starts, whatever the store has, so a server that was killed halfway found nothing to export the second time.
And the root volume's entry of promotion is applied to the stores directly, so no log could feed it; it is kept in a file. That one was seen by reading.

## What is exported

Rows change for reasons that no user would call a change, so the export goes by the entries' part for the change stream. It writes plain files, since an operator then needs no tool and the store is free to be used again.
It makes no symlinks: root will copy from there. It never puts a file back by itself.

## A drill

| Option | Against |
|---|---|
| Freeze the standby at a cut, as a promotion does | A command that dies leaves it frozen |
| The same groups, with etcd | Four more ports on every server, to try what a change of sites tries anyway |
| **One server of each group: link first, and name the cut afterwards** | It shows that the data is there and can be served, and not that the standby's servers can found a group |

The copy gets another id, since a client's saved cache and unsent writes go by that alone.

## Scratch volumes

A volume with no entries at the standby has no root either. Recovery already had a lost volume and a way to give it one, so a promotion makes it lost and the command mends it.
The root's owner and mode and the quotas are noted when the volume is left out. To follow later changes of those, the standby would have had to read the very log that it is spared.

## Receipts on disk

Resolving each path as it is saved would read a whole directory for each first write to a file. So the file has what memory has, inodes and names, at one `write` for each batch and no sync.
A killed daemon's cache may be a minute old, so the new site names the inodes that it has, and the receipts themselves name those that were made since.
Writing this showed a wrong answer: after a restart, `ahead sync --standby` knew nothing of a volume that the new daemon had not used, and returned 0.

## Replacing a server of the standby

The others' `server.toml` would name the wrong peers at the promotion. They now take those from the order. The cluster's directory goes on listing the old server until then, since in a group of one it holds the only complete cut.

## Not done

- The export runs before a server follows, and its time is not measured on a large store. Nor is the time that the checkpoints add to a promotion; it grows with the number of packs.
- The list lacks a lost change of the mode or owner of a volume's own root. The files lack ACLs and extended attributes.
- A standby's server writes each byte twice, to its inbox and to a pack. A serving server shares those.
