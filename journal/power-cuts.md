# Packs and real losses of power

**The question for separate machines.** The simulator and the recorder cut files back to what they believe was synced. Does the store of packs sync all that it must when a
kernel really drops the rest, etcd's and RocksDB's files too? Three servers and one machine that keeps the record are the fewest that can tell.

**It does, as far as these runs can see.** Nothing confirmed was lost, no call failed, and no server ever had to mend a chunk from a peer. The programs were those of `f02b19db`, on machines of four cores with ext4. All of it took 10 core-hours.

## Method

`bench/power_cuts.py` has eight writers on the plain mount. They replace, overwrite and delete files of 1 byte to 32 MiB, take and delete snapshots, and record each step once `fsync` has returned.
A check at the end alone would miss the loss of what was later replaced, so a second client with a small cache reads each file and snapshot just before it goes.
After a last cut, a client with an empty cache read everything, with about 1 GB of files that had stayed unchanged since the start. Then came `ahead fsck`, and each server's own scrub, since a sound peer hides one server's loss.

The servers had `sweep_every = "2s"`, `orphan_grace = "3s"` and `retained_log = "128MiB"`, so that the log soon stopped covering for the store. Power came back after 1 to 2 s.
A cut takes too long to hit a short step. So to aim one, a server was first stopped with SIGSTOP, upon a line of its log or when its sweeper began to read fast.

| Run | Minutes | Steps confirmed | GB written | Cuts of all servers | Other faults | Found |
|---|--:|--:|--:|--:|---|---|
| Three servers of `ca719e0c`, upgraded one at a time | 20 | 53,700 | 16.4 | 44 | 31 cuts of one server, 13 of them of the sequencer; 15 partitions; a replaced machine; three wiped disks | Nothing |
| Three on a new store | 3.6 | 9,626 | 3.1 | 12 | | Nothing |
| Three of `ca719e0c`, upgraded at the first cut | 3 | 7,430 | 2.3 | 9 | | Nothing |
| A single server, likewise | 4.3 | 27,718 | 4.5 | 15 | | Nothing |

In the first run a server was cut 18 times in the middle of a collection and 18 times within 1.5 s after one, three times while it filled, and twice just as it began to vote. Its last three cuts came after the writers had ended.
About a dozen of its cuts came before the migration was over, as did all those of the last two runs. But most of those met the collection or the sweep that comes first: only about ten in all fell in the copying itself or just after it.
The second run was meant to migrate too, but started the new programs by a slip.

## The check can fail

| Planted | At the first cut of all three |
|---|---|
| No `fdatasync` of the store's own packs | Every server said that a pack "ends too soon", and none could serve. The check and `ahead fsck` failed |
| No `fdatasync` of the log's packs | "No server that is up holds entry 3945", with the same end |

Neither served a wrong byte. Two bytes changed behind the record's back showed that the comparison notices those.

## What it showed besides

**A server that keeps restarting does not get round to its garbage.** The count of bytes that calls for a sweep starts again at zero, and a round of collection removes nothing until it has copied everything.
In the third run, with a cut every 16 s, one server never finished a round. Its packs grew to 3.5 GiB where the others had 1.4, and were back to the others' size within 35 s of the last cut.

## Not covered

On these machines any `fsync` makes all earlier creations and renames durable, and no block is half written. So a missing sync of a *folder*, and a torn write, are left to [the simulator](../docs/internals/simulator.md).
There was one volume, no job ran ahead, and no client lost power.
