# A new founding recovers the survivor's log

**The problem.** A store is flushed every 10 s, and the log supplies the rest after a crash. The recipe for a group that had lost most of its disks deleted `data/cluster`, and with it the
survivor's copy of that log. A job appended to two volumes in turn, two servers were destroyed and the third was killed. Of 544 saved lines, one volume kept 501 and the other 291.
The survivor's disk had held nearly all of them until the operator followed our instructions.

## Where the log comes from

| Option | |
|---|---|
| Give the store a write-ahead log | Every byte is written once more on every server, for a day that may never come. And a follower applies some 40 ms after it has acknowledged |
| Start the member with `--force-new-cluster`, and read it | etcd drops the entries beyond its recorded commit index. A follower learns of a commit only with the next message, so those can be saved writes. It also rewrites the only copy |
| **Read the member's files** | Chosen. About 300 lines read bbolt's pages and play the write-ahead log's transactions, conditions included. It changes nothing, needs no port, and works on hard links. We read that log already, and refuse releases of etcd after 3.6 for that reason |

All the volumes of a group share one Raft log, so they come back as of one moment, unless the content of a large write is missing.

## The old recipe

Nothing can refuse an `rm -r`, and operators have scripts.

| Option | |
|---|---|
| Refuse to start afterwards | The log is gone by then |
| Move the log out of `data/cluster` | Sites have disks mounted there, and a server could not go back to the earlier release |
| Leave symbolic links there | An operator who later moves that folder to a fast disk would move only the links |
| **Hard links in `data/log-links`** | Chosen. They take no room, and nothing else reads them. A blob is linked as it is written, and etcd's files twice a second. etcd prepares its next log file in advance as `N.tmp`, so that is linked before it is used |

Links cannot cross mounts, so the documented recipe is a new one, the file `found-again`, which deletes nothing until the log has been played. `found` could not serve: it is in every folder that
`cluster init` makes, and must stay harmless on a disk that has a past.

## Entries that may never have been committed

They are applied, as Raft would if this member were elected. The sequencer had confirmed their guesses before it logged them. But the group may have replaced them, which matters in three cases:

| Case | Guard |
|---|---|
| One server is told by mistake, while the others work | The store is marked before the first such entry. The old log then refuses it, and it is set aside |
| Of two survivors of five, the longer has a replaced end | It gives way to one that has all of a log which ends in a later Raft term |
| The store had read newer entries from another member | Nothing is played onto a store that is within the doubtful part, unless one sequencer wrote all of both |

The last two come from reading. A unit test covers the choice in the second; the third has no test.

## Result

The same script, with its old recipe unchanged: the survivor recovered 51 entries for one volume and 97 for the other, and both ended at the same entry. The job, which had printed 154 lines, carried on, and both files had 196.

Under load, with one server already down so that the survivor had to hold everything, writers saved files of 5 bytes to 700 kB in three volumes until both servers were killed. In 12 runs, half by
each recipe, all 9,514 saved files came back. Two of those runs were killed just after etcd had begun a new log file. All this was with etcd 3.4.23: the files of 3.5 and 3.6 have not been tried.

**Not done.** Survivors do not fetch blobs from each other, so of two, one may have a record and the other its content. An outside etcd's log is not read; such a group needs no founding while that etcd lives.
